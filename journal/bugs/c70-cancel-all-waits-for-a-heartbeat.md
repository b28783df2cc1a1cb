# C70: `tuvalo order cancel-all` printed late, and listed `null` orders

**Found by** an independent tester (a model), in [a review of the tests](../decisions/list-pages-test-review.md).

**Symptom.** On a chain with over 256 accounts the command printed up to 0.9 s after the cancel was final. If there was nothing to cancel, `cancelled_orders` was nearly always `null` instead of empty.

**Cause.** An outcome without events means either no orders or a deferred bulk cancel, so the report needs the open orders from before the cancel. A first read waits for a heartbeat from after the client's start,
because an older one could hide an update that is never delivered. The cancel waits only 0.1 s for that read, so the next heartbeat was usually the cancel's own.

**Fix.** The command calls the new `read_last_heartbeat`, which one round trip answers. The cancel's own update then proves what the wait would have: the first update above the snapshot must link back to it or below.
If it does not, or the read fails, the list is still `null`, and the command says why. Letting the cancel wait for the heartbeat was rejected, since it is the urgent part.

**Tests.** `HeartbeatTest.AReadOfTheLastHeartbeatDoesNotWaitForTheNext`, `OrderEvents.ASnapshotThatPrecedesAnUndeliveredUpdateIsNotUsed`, and "C45, C70" in `tests/terminal-one-validator.test.js`, which was the expected failure.
