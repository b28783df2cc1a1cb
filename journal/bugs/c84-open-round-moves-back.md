# C84: after a halt, orders were reported as sequenced too early

**Found by** an independent tester (a model), with the comparison of [C82](c82-newest-batch-executes-first.md), while 3 of 7 validators were paused again and again.

**How it showed.** After a halt, a sequenced cancel executed a block after an order that was sent 1 to 18 ms after it was sequenced. Two runs had 15 and 6 such cancels.

**Cause.** The open round passes over leaders that abstain or are down. In a halt all of them can abstain, and the log showed an open round 64 rounds ahead of the current one. It moves back when they return.
But an ingress repeated `OpenRound` only for a promise above the round that it had last named to that client. The client kept the high round, and took every promise below it for sequenced.

**First fix, in release 0.6.0.** An ingress repeated `OpenRound` once it had moved back. That left the cause: a promise that was sent while an earlier leader counted as abstaining or down
lost to that leader's block when it returned. A second independent tester (a model) showed that with the same pauses.

**Fix.** The open round no longer relies on any suspicion. Only a leader's cutoff notice, its proposal or the end of its round closes a round. A round that ends by a timeout certificate can still get its block,
but only one that was proposed before that certificate. So the open round never moves back, and the correction is deleted. [The decision](../decisions/sequenced-meaning.md) has the cost.

**Test.** `DeadLeadersTest.TheNextLiveLeaderPromisesBeforeTheirRoundsAreSkipped` fails without the fix, and replaces `OpenRoundTest.IsCorrectedBeforeAPromiseOnceItHasMovedBack`.
`PriorityTest.HoldsWhenLeadersReturnFromAHalt` checks the promise under the tester's pauses. It passes without this fix too, because the loss needs a race.
