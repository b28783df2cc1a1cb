# K47: the backfill never ends over a slow link

**Found by** an independent tester (a model), on real processes. At 350 kB/s for each peer, a validator on an empty disk voted, but never got its history.

**Cause.** As in [K46](k46-slow-link-never-downloads-snapshot.md), with a timeout of 3 s. A range also had 15 s in all, whatever its size.

**Fix.** See [the rules for transfers](../decisions/slow-transfers.md). The 15 s restart with each slice and double each time that they run out. They remain so that a peer that drips a range, which no other holds, does not keep the lower gaps waiting.

**Test.** `SlowPathTest.AnEmptyDiskGetsItsSnapshotAndHistory`.

**Cost.** None measured.
