# X27: a resumed market traded at its kept mark

**Found by** an independent tester (a model), who attacked the first fixes of version 3. The market was trading at 10,000 for 14 blocks while every feed said 12,000.

**Cause.** After the fix of [X5](x5-paused-mark-liquidates.md), only the next report set the mark.

**Fix.** In version 3, a block that changes a market's state applies the median of the latest reports.

**Test.** `GovernanceTest.AResumedMarketTakesTheLatestReportsInItsFirstBlock`. The tester's script passes.

**Cost.** None known.
