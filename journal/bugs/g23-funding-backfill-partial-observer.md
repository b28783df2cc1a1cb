# G23: `fundingRate` lacked the hours before an observer's first block

**Found by.** An independent tester (a model).

**Symptom.** Validators held them.

**Cause.** The backfill took a node's first block for the chain's.

**Fix.** Those hours go to the next node.

**Test.** `FundingBackfillTest.LeavesTheHoursBeforeANodesFirstBlockToAnotherNode`. It fails with the fix taken out. The tester's
script passes.

**Cost.** One search per node, if all have pruned.
