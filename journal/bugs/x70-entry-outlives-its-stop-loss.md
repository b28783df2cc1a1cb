# X70: an entry outlived its stop-loss

**Found by** an independent tester (a model), by listing every bulk cancel that can select an attached order.

**How it showed.** An account with 70 entries lost collateral until it backed 104 orders of each kind. Its 140 attached orders were cancelled and its 70 entries stayed, to open positions without a stop-loss.

**Cause.** Resting and trigger orders are trimmed separately, and an attached order is not protective before its entry fills. A liquidation, a switch and a settlement cancel both kinds.

**Fix.** If that trim cancels an attached order that waits for its entry, it cancels the account's resting orders too. Only the trader can now separate an entry from them.

**Test.** `AttachedOrders.ALossOfCollateralLeavesNoEntryWithoutThem`.
