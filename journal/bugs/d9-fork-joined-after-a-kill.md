# D9: a killed validator joined the other branch

**Found by** an independent tester (a model). It was killed 3 to 10 blocks into a fork, and kept no evidence.

**Cause.** Its last results were not yet in the manifest. The final block in its safety record never reached the ledger,
because a peer's higher proof replaced it first.

**Fix.** At the start, the fork detector gets that block and the intact certificates after the last synced one.

**Tests and runs.** `ForkTest.UnsyncedResultsOfAKilledValidatorAreCompared`. It fails with the fix taken out.
`StoredData/Fork` runs whole validators. The tester's script stopped at each of 12 forks.

**Second fix.** The last final block reached the safety record only with the next vote, and its result is not synced. After a power loss, a validator could so join a branch that
replaced just that block. Consensus now reports a block as final only once the record holds it. Waiting for the newest block's write was tried first and dropped: by reading, a disk slower
than the blocks would never report one. So each report waits for its own write. `ForkedChain.APowerLossDoesNotHideAForkOfOneBlock` was an expected failure before.

**Third fix.** A block that was fetched ahead of consensus had no synced copy for up to a second. It now waits until the file `fetched-blocks` holds its hash, and the fork detector starts with that file.
A block below the highest final one does not wait, since that one commits to it. A node that has no safety record yet, and so does not vote, still takes consensus's blocks unsynced.
`PowerLossForkTest.AFetchedBlockIsComparedAfterTheRestart` fails with the fix taken out. It replaces the expected failure, which restored an older disk and so undid synced writes too.

**Fourth fix.** Consensus marks a final block that no safety record holds, and the ledger passes it through `fetched-blocks` too. `PowerLossForkTest.ABlockThatNoSafetyRecordHoldsIsComparedAfterTheRestart` covers the ledger's half.

**Cost.** One more sync per block, before finality. In the simulator, the mean age of the newest block went from 78 to 79 ms with a disk latency of 2 ms, from 83 to 89 with 10 ms, and from 95 to 123
with 30 ms. The rate stayed at 20 blocks a second. It was not timed on real disks. Fetching ahead of consensus takes one sync for up to 32 blocks.
