# D29: the chain did not restart if every validator had the same damaged epoch proof

**Found by** a model that followed a tester's lead, on real programs. All four validators started in epoch 0, and none was healthy after 30 s.

**Cause.** A start took the validator sets only from the stored proofs, and expected the rest from peers. The block that carries the proof was intact on every disk.

**Fix.** A start finds that block by bisection, and stores the proof again.

**Tests.** `HistoryTest.EpochProofsThatEveryValidatorLostAreReadFromBlocks`, which fails without the fix.

**Cost.** About 30 more reads at a start.
