# X7: a paused market's wrong price backed trades elsewhere

**Found by** an independent tester (a model). The profit passed to a second account through two trades in another market, and was withdrawn.

**Cause.** Cross equity counted the paused position at a mark that followed the feed.

**Fix.** In version 3 a paused market keeps its mark: `set_oracle_price` refuses any other price. See [X5](x5-paused-mark-liquidates.md), also for the cost.

**Test.** `Containment.PausedPriceBacksNoOrderElsewhere`, which shows the old result under version 2. The tester's script passes.
