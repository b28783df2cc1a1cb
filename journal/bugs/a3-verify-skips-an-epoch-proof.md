# A3: `archive verify` did not check a segment's first epoch proof

**Found by** an independent tester (a model), by reading.

**How it showed.** `verify` and `copy` accepted a segment whose first epoch proof was unsigned or absent, if that epoch had begun in an earlier segment. Observers refuse such a segment, so a faulty source could supply a
verified backup from which none can be rebuilt.

**Cause.** `verify_segment` took the committee of the first height's epoch or of the one before, and skipped the proof in the first case. Only the commands used that case.

**Fix.** That case is deleted. The commands keep the previous epoch's committee, and run the same check as validators and observers.

**Test.** `ArchiverTest.VerifyChecksTheProofOfASegmentsFirstEpoch`.
