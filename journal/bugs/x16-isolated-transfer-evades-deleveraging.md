# X16: a transfer to isolated margin evaded auto-deleveraging

**Found by** an independent tester (a model). In the block of a gap, a winner moved 42,000 USD to an isolated position of 10 USD. Bad debt was 22,114.74.

**Cause.** The transfer used the withdrawal limit between the mark and its liquidations, and deleveraging sees only the winning group's equity.

**Fix.** The reserve of [X3](x3-withdrawal-before-deleveraging.md) also limits transfers in both directions. It has no further cost.

**Test.** `PriceGap.ProfitCannotMoveToIsolatedMargin`, which shows the bad debt under version 2. The tester's script passes.
