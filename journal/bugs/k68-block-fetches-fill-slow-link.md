# K68: consensus fills a slow link with copies of blocks

**Found by** a developer (a model), in the simulator. A validator on an empty disk, with 350 kB/s for all that it receives, had no complete history after 120 s.

**Cause.** While one peer's frames were queued, other peers' proposals named its blocks, so the validator fetched those. Each response also carried every ancestor down to the finalized height, which it held already.
Those copies took 13 MB of the 38 MB, and kept the frames queued.

**Fix.** While the round trip exceeds 70 ms, the validator asks for the one block. It asks for ancestors only if that block's parent is missing too.

**Tests.** `SlowPathTest.AnEmptyDiskGetsItsSnapshotAndHistory`, which now takes 53 s, and `BlockTreeTest`.

**Cost.** One more round trip for a gap of several blocks on such a path.
