# V26: the recount passed a proposal that its voters had replaced

**Found by** an independent tester (a model). After a jailing, a mistyped settlement price with 60% of stake replaced the unanimous one.

**Cause.** [V19](v19-quorum-after-set-change.md)'s recount passed any open proposal, and nothing closed an abandoned one.

**Fix.** In version 3, a proposal that passes closes the older ones that contradict it. Newer ones stay, because firms vote in turn. A vote for what is in force retracts that validator's contradicting votes.

**Tests.** `GovernanceTest.AProposalThatPassesClosesItsOlderRivals` and `AVoteForWhatIsInForceRetractsARivalVote`. The tester's script, which failed without the fix, passes.

**Cost.** A closed proposal's other keys need a new vote.
