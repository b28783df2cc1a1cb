# X20: a paused position hid a bankrupt account's deficit

**Found by** an independent tester (a model). A winner withdrew 27,959 USD of the 20,000 that it and the loser had deposited, while the chain showed no bad debt.

**Cause.** As in [X19](x19-gap-deleverages-unmoved-market.md), half of the deficit was assigned to a position in another market. That market was paused, so this half was neither recovered nor written off.

**Fix.** That of X19: a mark that has not moved bears none of the deficit. It has no further cost.

**Test.** `Containment.PausedPositionHidesNoDeficit`, which shows the negative equity under version 2. The tester's script passes.
