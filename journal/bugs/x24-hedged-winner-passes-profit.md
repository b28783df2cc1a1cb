# X24: unpaid profit left through a hedged winner

**Found by** an independent tester (a model), who attacked the first fixes of version 3. Two markets gapped together, and 43,000 USD of 30,000 deposited was withdrawn in that block.

**Cause.** The reserve of [X3](x3-withdrawal-before-deleveraging.md) covers only the bankrupt position's market. Its holder had lost the profit in the second market, whose winner had no reserve.

**Fix.** Every withdrawal gets `liquidation_pending` while a bankrupt position with a fresh mark waits. That alone left bad debt of 27,571 USD, which stopped everyone's withdrawals. So before a position closes at
the mark, a further pass counts each holder's recent losses in other fresh markets as equity. The holder is liquidated in the same block, and those markets' winners give back at most the recent move. Such
markets get reserves and suspend matching as well, to any depth, or their winners would pass the position to a thin account first.

**Tests.** `PriceGap.ProfitCannotLeaveThroughAHedgedWinner` and `DeleveragingReachesTheWinnerBehindHedgedAccounts`, which show the faults under version 2. The tester's script passes, without bad debt.
Three tests that made bad debt with a hedged winner pause the hedge's market to get it.

**Cost.** Bystanders must repeat a withdrawal that lands in such a block. A block with a bankruptcy values the whole other side. The slowest block of `measure_cascade` did not change: 13.5 ms before and
13.0 after, and 124 and 120 at ten times the size (one run each on a busy machine).
