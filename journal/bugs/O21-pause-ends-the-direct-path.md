# O21: Clients left the direct path after a pause of all validators

**Found by** the simulator. `LimitedLinks.PausesAndADeadValidatorCauseNoRefusal/network` failed on its default seed.

**How it showed.** After all validators paused for 200 ms, 666 orders were refused at 0.4 of the capacity. It is one cause of [K21](k21-refusals-below-capacity.md).

**Cause.** A client turns light when its validator answers but an order has had no answer for 100 ms. It counted that time from the order's submission.

- After the pause, the first frame of its validator preceded the leaders' replies. Nine of 15 clients turned light, so their validators forwarded their orders over full links.
- After 500 ms they returned, and their oldest orders had waited in those links' queues. They repeated 2,564 requests and turned light again.

A lane with six clients never drained its queue, which reached 768 orders and counted as overload.
Release 0.5.0 has the same rule, and fails the test on seed 27. That run was not traced.

**Fix.** In both SDKs, the timeout starts no earlier than the last silence of all validators, or the end of the last light period.
On the default seed no client turns light, and the longest queue in the same period is 184 orders.

| Build | Failed runs on seeds 0 to 35 |
|---|---|
| Release 0.5.0 | 1 of 36 |
| Before | 1 of 36 |
| After | 0 of 36 |

These samples are too small to prove a gain. The evidence is the trace.

**Open.** Two clients still leave their validator just after the pause, because another validator answers first.

**Tests.** That test, and `DirectPathTest.APauseOfAllValidatorsKeepsTheDirectPath`. Both failed before the fix.
The rule for the end of a light period and the TypeScript change have no test of their own.
