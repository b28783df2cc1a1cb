# O20: Rationing lasted 0.8 s longer than an overload

**Found by** the simulator. `OverloadOf.TwiceTheCapacityKeepsTheRateAndTheCancelsAndEndsWithTheLoad/verification` failed on its default seed.

**How it showed.** One second after the load fell to 0.3 of the capacity, clients still sent 93 orders on the light path.

**Cause.** Cancels and accounts below their fair share may overdraw a lane's pace. The load fell at 4.43 s, with an overdraft of about 600 orders per lane.
The queue had drained at 4.59 s, but the lanes repaid the overdraft until 4.95 s, which counted as pressure. It ended at 5.26 s.
At 5.22 s three validators found accounts above their fair share and closed their direct paths, with 200 orders of unused credit each.

Release 0.5.0 has the same rule, and passed because of its timing. The change that shifted the timing was not identified.

**Fix.** `StageQueue` forgives the overdraft once no queued order is older than the stage's base delay, except during a forced drain of the links.
On that seed the pressure now ends at 4.89 s, and the last light order leaves at 4.98 s instead of 5.48 s.

| Build | Failed runs on seeds 0 to 11 |
|---|---|
| Release 0.5.0 | 0 of 12 |
| Before | 1 of 12 |
| After | 0 of 12 |

These samples are too small to prove a gain. The evidence is the trace.

**Tests.** That test, and `ControllerTest.AnOverdraftEndsWhenItsOrdersHaveLeftTheQueue`. Both failed before the fix.
