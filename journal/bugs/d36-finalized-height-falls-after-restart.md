# D36: the finalized height fell after a restart

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** All validators got SIGTERM, and one started again. It reported height 32 where it had reported 50, and 404 for the block of a saved withdrawal.

**Cause.** Results were synced once a second, and not at a stop. The manifest hid the later records, and a lone validator cannot certify them again. Every replay also reported the heights from its snapshot upwards.

**Fix.** A clean stop stores the queued blocks and syncs. A start takes the whole, checksummed heights that follow the manifest, and writes them again, because after a failed sync a readable page may never reach the disk.
The HTTP API reports the highest height that was ever certified here, and state reads wait until the replay has reached it.

**What remains** is [D42](d42-kill-lowers-finalized-height.md).

**Test.** `RestartInHaltTest.KeepsTheCertifiedHeight`, for a clean stop with a power loss after it, and for a kill.
