# B32: the bridge of a leaver that died before its epoch's end held without end

**Found by** an independent tester (a model). A validator executed its `stake leave` and was killed. Its bridge held every later checkpoint.

**Cause.** The resignation was recorded only once the validator was out of the set, which it never saw.

**Fix.** It is recorded when it executes. The bridge guards as before while its validator is a live member, and doubts nothing otherwise.

**Tests.** `UnknownCheckpointTest.ALeaverThatStopsBeforeItsEpochEndsHoldsNothing`.
