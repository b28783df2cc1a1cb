# X10: settling one market liquidated a solvent account in another

**Found by** an independent tester (a model). The account lost its other position by auto-deleveraging, and its stop.

**Cause.** Liquidation counted the settled position's maintenance margin, which final settlement was about to release, but closed only the other positions.

**Fix.** In version 3, review and liquidation omit that margin while the group's equity is not negative. A bankrupt group still counts it, so that the settled
market's winners bear its share of the deficit.

**Test.** `Containment.SettlementLeavesASolventAccountsOtherPosition`, which shows the old result under version 2. The tester's script passes.

**Cost.** None known.
