# C84: after a halt, orders were reported as sequenced too early

**Found by** an independent tester (a model), with the comparison of [C82](c82-newest-batch-executes-first.md), while 3 of 7 validators were paused again and again.

**How it showed.** After a halt, a sequenced cancel executed a block after an order that was sent 1 to 18 ms after it was sequenced. Two runs had 15 and 6 such cancels.

**Cause.** The open round passes over leaders that abstain or are down. In a halt all of them can abstain, and the log showed an open round 64 rounds ahead of the current one. It moves back when they return.
But an ingress repeated `OpenRound` only for a promise above the round that it had last named to that client. The client kept the high round, and took every promise below it for sequenced.

**Fix.** Before a promise, an ingress sends `OpenRound` whenever the round that it last named and its current one disagree about that promise. Both SDKs already accept a lower round.

A promise that is sent while an earlier leader still counts as abstaining or down can lose to that leader's block if it returns. `docs/sdk.md` states this limit.

**Test.** `OpenRoundTest.IsCorrectedBeforeAPromiseOnceItHasMovedBack` failed before the fix.
