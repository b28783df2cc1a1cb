# V43: votes to resume from before a settlement passed cancelled it

**Found by** an independent tester (a model), on real programs. Two of four firms voted to resume a delisted market, then passed its settlement with a third. The fourth firm's `resume` alone cancelled the settlement. A late `delist` retracted nothing.

**Cause.** Only a pause closed or retracted votes to resume.

**Fix.** In version 3, outside a pause, a settlement or delisting that passes closes the open resumption, and a late vote for either retracts the voter's `resume`. A delisting does neither while a settlement waits, because a vote to cancel the settlement does not oppose it.

**Tests.** `VoidVoteTest.APassedSettlementClosesEarlierVotesToResume`, `VoidVoteTest.ALateVoteToDelistRetractsAVoteToResume` and `GovernanceTest.AVoteToCancelASettlementIsRetractedBySettleAndNotByDelist` failed without the fix. `GovernanceTest.ADelistingKeepsVotesToEndAPause` guards the exception. The tester's script passes, with and without its retraction.

**Cost.** A firm that still opposes a settlement once it has passed votes `resume` again.
