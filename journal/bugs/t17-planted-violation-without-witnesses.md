# T17: a planted violation lay in blocks that the audit could not check

**Found by** running the process tests with random pauses of each thread. In `AuditTest.PassesRealRunAndFailsOnEachPlantedViolation`, the audit missed "no block holds it".

**Cause.** The test audits two of four validators, and each holds only some witnesses. A block whose witnesses neither holds counts as pruned, and the audit, as documented,
then does not ask which block carried an order of the next 40 blocks. The test plants its violation in the run's first order. With pauses, 8 of 12 runs had such a block, and without them 0 of 6.

**Fix.** In the test, each audited node also serves the witnesses of one other validator. None of the same 18 runs then had such a block. The assertions are unchanged.

**A second cause.** On a starved machine, a wrong fill price in an audit without bodies gave "cannot be verified" in place of "violated", in three runs. A slow devnet sends some
registrations through two validators, and without bodies the copies count as another client's orders. That case now lacks the bodies of every block after the registrations, and no longer theirs.
