# D42: a kill or a power loss can still lower the finalized height

**Found by** an independent tester (a model), on real processes, after the fix of [D36](d36-finalized-height-falls-after-restart.md). **Open.**

**How it shows.** With syncs of 100 ms, a validator that was killed and started alone reported 2 to 12 heights less. It says `catching_up`, and a quorum holds those blocks.

**Cause.** A height is published when it is certified. Its write waits on the thread that also runs each second's sync.

**Options, neither built.** Writing and syncing before the report puts five `fdatasync` calls and a rename on the path to finality. Appending each certificate to the batch log, whose sync every vote already
waits for, would bound the loss to one block at no cost in latency, but is a new record type.

**Test.** `HistoryTest.KnownIssueD42AKillLosesTheHeightsThatWaitToBeWritten` is expected to fail.
