# A27: a validator that returns after its peers have pruned keeps `tuvalo status` degraded

**Found by** an independent tester (a model), on real processes, after the fixes of [A20](a20-longer-retention-stays-degraded.md) and [A24](a24-joiner-of-pruned-chain-stays-degraded.md). **Open.** Nothing is lost.

**Cause.** Both fixes cover only a gap that starts at the validator's first height. This one keeps its old heights below the gap. `missing_history_blocks` adds results and updates, so `tuvalo status` cannot tell that all of it was pruned.

**The fix to try.** A peer's denial should say up to which height it has pruned, as a new message. The ledger then knows pruning from loss, and both special cases can go.

**Test.** `ClusterStatusTest.KnownIssueA27AValidatorThatKeepsHeightsBelowThePrunedOnesIsDegraded` is expected to fail.
