# D20: two lagging members kept a quorum halted

**Found by** an independent tester (a model). One validator voted through a slow download while another was down. When a
third stopped, only a quarter of stake had the state, and the two could not catch up although no disk was damaged.

**Cause.** A snapshot was trusted only while more than a third of stake was running and offered it.

**Fix.** From protocol version 3, validators sign their snapshots' manifests. Each keeps signatures of more than a third of
stake, and passes them to peers that are behind. Ending the votes of a validator that downloads was rejected, because the
chain would then halt earlier.

**Tests and runs.** `SnapshotTest.OneHolderIsEnoughOnlyWithSignaturesOfMoreThanAThird`, whose first half shows the halt
without valid signatures. The tester's script passes.

**Cost.** One signature, a few checks and one small file per snapshot. A chain on version 2 keeps the halt until a second
holder returns.
