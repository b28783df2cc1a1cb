# X2: snapshots that could not be loaded replaced those that could

**Found by** an independent tester (a model). After the insurance fund went negative, a restart with pruned bodies halted the
chain.

**Cause.** Nothing decoded a snapshot before it superseded the older ones and allowed their bodies to be pruned.

**Fix.** Each taken or downloaded snapshot is decoded before its commit.

**Tests and runs.** `SnapshotTest.StateThatDoesNotDecodeSupersedesNoSnapshot` and
`DownloadThatDoesNotDecodeSupersedesNoSnapshot`. Each fails with its fix taken out.

**Cost.** One decoding per snapshot on the snapshot thread, and one more copy of the state in memory meanwhile. A download is
decoded twice. Neither was timed.
