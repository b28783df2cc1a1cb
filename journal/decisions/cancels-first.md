# Cancels of resting orders execute first

**Problem.** At 150,000 orders/s on 21 hosts, 12-26% of cancels lost to an action that was sent 5 ms later. Waiting for priority did not lower that share.

**Decision.** Before a block's other actions, `execute_resting_cancels` removes each resting order that a valid, new, unexpired and authorized `CancelOrder` names.
The cancel gets its outcome and its event at its arrival position all the same.

| Where a moved cancel is reported | Result |
|---|---|
| First in the block, as it executes | The position of a trader's cancel would count the cancels before it. Ranks are public, so two cancels around another trader's order would show whether that order is a cancel. Streams, both SDKs and the audit's checks of order would all need a second order of actions |
| At its arrival position (chosen) | Positions, ranks, salts and streams are as before. The order has left the book, so no other event of it comes between the execution and the report |

| Case | Rule |
|---|---|
| A copy, or a replay of a cancel that was refused | The replay window runs first, so it removes nothing |
| The block revokes the key before the cancel arrives | The cancel stands, and is reported to the account. A stolen key gains one block of cancels. Waiting stops are in no book, and do not move |
| The block authorizes the key | The cancel executes on arrival |
| A gap, a skipped sequence or `requires_predecessor` | A named cancel already ignored all three. It counts as a predecessor that took effect |
| A deferred cancel | It is first in the next block |

**Cost.** A cancel's account is read in two passes. [The measurements](bundle-execution.md#measurements) show about 0.1 µs per order with single orders, and less than the noise with bundles.

**A free option remains.** A trader can change a resting order so that it crosses, and withdraw that by a cancel until the block's cutoff. The same works through
`requires_predecessor` on a change, or through margin that a cancel releases. It buys priority over other takers and over makers' changes, for up to one block, and none over a cancel.
Not moving the cancel of an order that the block changes would close only the first way, and would cost a maker that changes and then cancels its protection.

**Checks.** The audit's replayer has the rule, and a planted taker before a cancel is found. With the rule removed from the engine, the simulator's check fails 10 of 20 seeds.
The load report's `resting_inverted_share` counts cancels of earlier blocks' orders that lose to an action sent 5 ms later. It has not been measured on separate hosts.
