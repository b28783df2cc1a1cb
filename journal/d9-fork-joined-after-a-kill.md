# D9: a killed validator joined the other branch

**Found by** an independent tester (a model). It was killed 3 to 10 blocks into a fork, and kept no evidence.

**Cause.** Its last results were not yet in the manifest. The final block in its safety record never reached the ledger,
because a peer's higher proof replaced it first.

**Fix.** At the start, the fork detector gets that block and the intact certificates after the last synced one.

**Tests and runs.** `ForkTest.UnsyncedResultsOfAKilledValidatorAreCompared`. It fails with the fix taken out.
`StoredData/Fork` runs whole validators. The tester's script stopped at each of 12 forks.

**Cost.** None measured. After a power loss, a fork of only the blocks that became final since the last write of the safety
record leaves nothing to compare.
