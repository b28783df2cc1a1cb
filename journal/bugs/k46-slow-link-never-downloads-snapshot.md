# K46: a snapshot never arrives over a slow link

**Found by** an independent tester (a model), on real processes. At 350 kB/s for each peer, a snapshot of 5 MiB never arrived.

**Cause.** A chunk takes 6 s there. Its request expired after 1 to 5 s, and the reply was then discarded. The mesh counted only whole frames as activity, so it also closed the connection after 5 s.

**Fix.** Bytes of an incomplete frame end a silence and keep the request pending, and a late reply is accepted. See [the rules for transfers](../decisions/slow-transfers.md). [K65](k65-snapshot-replaced-during-download.md) was the next limit.

**Tests.** `PeerMeshTest.AConnectionLastsWhileAFrameTakesLongerThanTheSilenceTimeout`, `SlowPathTest.AnEmptyDiskGetsItsSnapshotAndHistory` and `RequestSchedulerTest`.

**Cost.** A peer that drips bytes keeps its connection. It stalls nothing, because other peers are asked too.
