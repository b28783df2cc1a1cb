# X6: a short withdrew the profit of a paused market's wrong price

**Found by** an independent tester (a model). A deposit of 10,000 USD paid out 88,000.

**Cause.** The withdrawal rule held back the notional at the wrong mark, which is smallest when a short's profit is largest.

**Fix.** In version 3 a paused market keeps its mark: `set_oracle_price` refuses any other price. See [X5](x5-paused-mark-liquidates.md), also for the cost.

**Test.** `Containment.PausedPriceBacksNoWithdrawal`, which shows the old result under version 2. The tester's script passes.
