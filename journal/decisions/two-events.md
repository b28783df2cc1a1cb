# Two events: preconfirmed and sequenced

**Problem.** Release 0.5.0 reported a promise only once no earlier leader could take orders. That wait ends with the slowest validator's word. In a probe
of the bare path on 21 hosts at 150,000 orders/s, the first promise had a p99 of 10 ms and the wait one of 42-60 ms.

| Option | Result |
|---|---|
| Keep one event, with priority | No design of the probe got its p99 near 15 ms |
| One event at the first promise, as in 0.4.0 | A maker cannot learn when its cancel is safe |
| **Both** | `preconfirmed` at the first promise; `sequenced` with all that 0.5.0 promised |

`sequenced` is a field of `OrderProgress`, and no `OrderState`. It usually follows within microseconds, so a new state would have broken programs that
compare the state with `preconfirmed`. A dropped order no longer gets a late event, since `preconfirmed` has already delivered the evidence. The gateway's
`ACK` is the first event, and `SEQUENCED` the second.

The two events can name different leaders, so a load history records both promises and the audit judges both.
