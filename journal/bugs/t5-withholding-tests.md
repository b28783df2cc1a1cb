# T5: the withholding tests left the default configuration, and lost a timing

**Found by** an independent reviewer (a model).

**Cause.** They ran only with no witnesses pushed to guards, and the ingress died only after its batch was proposed.

**Fix.** `Withholding.NoFinalBlockWaitsForGoodAfterPowerLossOnEveryHost` and `WithheldLane.FailsOneProposal*` run in both configurations. The second also
has the ingress die 3 ms after it sends the batch, and asserts that it was dead at the proposal.

**Result.** All pass. `AWeakerRuleLosesWitnessesInThatPowerLoss` still detects both planted mutations, without pushes to guards. I did not try them with pushes.

**Cost.** None in the product.
