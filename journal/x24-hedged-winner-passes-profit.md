# X24: unpaid profit left through a hedged winner

**Found by** an independent tester (a model), who attacked the first fixes of version 3. Two markets gapped together, and 43,000 USD of 30,000 deposited was withdrawn in that block.

**Cause.** The reserve of [X3](x3-withdrawal-before-deleveraging.md) covers only the bankrupt position's market. Its holder had lost the profit in the second market, whose winner had no reserve.

**Fix.** Every withdrawal gets `liquidation_pending` while a bankrupt position with a fresh mark waits.

**Test.** `PriceGap.ProfitCannotLeaveThroughAHedgedWinner`, which shows the fault under version 2. The tester's script passes.

**Cost.** Bystanders must repeat a withdrawal that lands in such a block. The scenario still ends in bad debt, because deleveraging does not reach the second market's winners.
