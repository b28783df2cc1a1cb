# D34: A snapshot from before a result mismatch was stored after it

**Found by** an independent tester (a model), who read the code that delays snapshots, and then reproduced it on ledgers with a virtual clock.

**Symptom.** A validator's replica had a corrupt value that no result showed yet. It encoded the snapshot of height 120, found a mismatch at 125, removed its snapshots and downloaded
its peers' one of height 120. At height 138 it overwrote that download with its own encoding. After a restart it was caught up, and served reads from the corrupt state.

**Cause.** Each snapshot carries the count of removals at its start, and is discarded if the count has changed. But `remove_snapshots` never incremented the count, and no test reached the guard.
Release 0.5.0 has the same omission, with a window of one encoding. [Storing a snapshot a heartbeat period late](../decisions/list-pages.md) widened it to 18 of every 200 blocks.

**Fix.** The removal increments the count. That one check follows every stage before the write: the replica's queue, the encoding, the delay and the wait for the archive. A write that has passed the check
is ahead of the removal on the snapshot runner, so it is removed.

**A wrong guess.** The first test passed without the fix. Its validator found the mismatch at once, replayed from height 60, and overwrote the corrupt snapshot 0.9 s after storing it.
The damage is permanent only if the validator downloads that height, or skips it as outdated.

**Test.** `SnapshotTest.SnapshotThatIsHeldAtAMismatchIsNeverStored` compares the whole state with a peer's after the restart. It failed before the fix.
