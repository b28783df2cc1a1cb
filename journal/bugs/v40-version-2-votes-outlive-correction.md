# V40: votes of version 2 outlived a correction under version 3

**Found by** an independent tester (a model). One firm's vote then passed the mistyped value.

**Cause.** [V26](v26-recount-passes-superseded-proposal.md)'s fix compared only proposals of the same kind.

**Fix.** A proposal of version 2 is compared as one that names every key.

**Tests.** `Version2GovernanceTest.AfterTheUpgradeACorrectionClosesEarlierProposals` fails without the fix. The tester's script passes.

**Cost.** Any change of the same market or of the parameters closes such a proposal.
