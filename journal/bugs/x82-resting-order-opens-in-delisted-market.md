# X82: a resting order opened a position in a delisted market

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** A flat maker's pegged bid filled after a settlement at 900 was announced, and its owner lost half of its equity.

**Cause.** Only a stale mark limited resting orders to closing lots.

**Fix.** A delisted market limits them too. The remainder is cancelled with `reduce_only`, because clients of release 0.6.0 could not decode a new reason.

**Test.** `UnfillableOrder.InADelistedMarketItOnlyCloses`, and the audit's `ForcedFills.NoPositionGrowsInADelistedMarket`.

**Cost.** A liquidation in a delisted market finds fewer orders.
