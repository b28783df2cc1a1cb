# X8: a paused market charged funding on its wrong price

**Found by** an independent tester (a model). A long paid 1,484 USD instead of 1.48.

**Cause.** The hour's end multiplied the rate of the earlier samples by the mark of that moment.

**Fix.** In version 3 a paused market keeps its mark: `set_oracle_price` refuses any other price. See [X5](x5-paused-mark-liquidates.md), also for the cost.

**Test.** `Containment.PausedPriceSetsNoFundingPayment`, which shows the old result under version 2. The tester's script passes.
