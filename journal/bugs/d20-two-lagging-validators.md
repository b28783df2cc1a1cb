# D20: two lagging members kept a quorum halted

**Found by** an independent tester (a model). One validator voted through a slow download while another was down. When a
third stopped, only a quarter of stake had the state, and the two could not catch up although no disk was damaged.

**Cause.** A snapshot was trusted only while more than a third of stake was running and offered it.

**Fix.** Validators sign their snapshots' manifests. Each keeps signatures of more than a third of
stake, and passes them to peers that are behind. Ending the votes of a validator that downloads was rejected, because the
chain would then halt earlier. The first fix sent the message only from protocol version 3. That was needless, because release 0.4.0 ignores a
message that it cannot decode.

**Tests and runs.** `SignedSnapshotTest.OneHolderIsEnoughOnlyWithSignaturesOfMoreThanAThird`, under versions 2 and 3, whose first half shows the halt
without valid signatures. The tester's script passes.

**Cost.** One signature, a few checks and one small file per snapshot. More than a third of stake must run this release.
