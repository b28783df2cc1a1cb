# V18: resuming a market settled it at the mark that its pause had kept

**Found by** an independent tester (a model). A long fell from 9,991 to 3,991 USD while every feed reported its entry price.

**Cause.** After V6's fix, a settlement that had waited for the pause applied with the resumption, before that block's prices.

**Fix.** In version 3, such a settlement without a price waits until the resumed market has taken the median of fresh reports. If the feed has ended, a new vote settles it.

**Tests.** `GovernanceTest.ASettlementThatWaitedForAPauseWaitsForAReportedPrice` fails without the fix. The tester's script passes.

**Cost.** The market is open for at least one block before it settles.
