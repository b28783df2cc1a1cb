# X5: a paused market's wrong price liquidated through cross margin

**Found by** an independent tester (a model). A trader who never held the paused market fell from 9,995 USD to 0.06 by auto-deleveraging.

**Cause.** The mark followed the feed during a pause, and one fresh position had the whole cross group valued at it.

**Fix.** In version 3 a paused market keeps its mark: `set_oracle_price` refuses any other price, so no valuation can see one. The group's other positions are
still liquidated, with the paused one valued at the kept mark. Exempting the group instead would have made a paused position a shield.

**Tests.** `Containment.PausedPriceLiquidatesNobody`, `PausedPositionShieldsNoOtherPosition` and `SettlementWithoutAPriceUsesTheMarkFromBeforeThePause`. Each shows the
old result under version 2. The tester's script passes.

**Cost.** The chain does not show a paused market's feed, so operators check their feeders before they resume it. A wrong price from before the pause stays
until the market resumes or settles.
