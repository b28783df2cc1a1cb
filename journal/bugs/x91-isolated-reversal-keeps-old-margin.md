# X91: an isolated reversal kept the old margin and profit at risk

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** A long of 20 sold 22 against one bid. The short of 2 had a margin of 9,986 USD instead of 280, and lost it all.

**Cause.** Margin returned only when a fill left the position flat.

**Fix.** A reversal returns everything but the margin of the new lots, as two fills would. See [X77](x77-isolated-fill-charges-gap.md).

**Test.** `IsolatedMargin.ReversalReturnsTheOldMarginAndItsProfit`.
