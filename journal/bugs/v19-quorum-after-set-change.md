# V19: votes that became a quorum at a boundary did not pass

**Found by** an independent tester (a model). A pause with 75% of stake stayed open, and the market kept trading.

**Cause.** Only a new vote counted the votes.

**Fix.** In version 3, an epoch's first block counts every open proposal again, and passes those that are still valid.

**Tests.** `GovernanceTest.VotesThatBecomeAQuorumAtABoundaryPass`; `Version2GovernanceTest.VotesThatBecomeAQuorumAtABoundaryStayOpen` shows the old rule. The tester's script passes.

**Cost.** None.
