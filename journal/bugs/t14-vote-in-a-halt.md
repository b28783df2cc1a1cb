# T14: a recovery test applied the restart rule of a moving chain to a halted one

**Found by** running the process tests with a preloaded library that pauses each node at random, a validator for up to 120 ms.
In `RecoveryTest.EitherSideKilledDuringASnapshotDownload`, the restored validator voted at the executed height 175, and the test required 204.

**Cause.** The test was wrong. It kills the other three validators during the download, which halts the chain. On a moving chain, a validator without a safety record signs
once it has *executed* a block from after its start. In a halt it signs once it has *seen* such a block final (`docs/consensus.md`, "Restart"), since its lock on that block covers whatever
it signed before. Usually the kills come before any such block, about 150 ms after the start, and only the first rule applies. In the failing run they came later.

**Fix.** In this test alone, a validator that votes must know a final block above the chain's height at its start, which is the documented rule. That is a weaker
condition than the old one, which the product never promised in a halt. It still must not serve below the old height. Every other recovery test keeps the assertion on the executed height.

**A second reader (a model)** agreed that the test was wrong, and found the successor weaker than the documented rule: the head includes heights that peers report, so this assertion does not prove
that the validator saw a final block. `spec/restart_rule.pml` and `consensus/recovery_test.cpp` hold the rule for a halt.
