# S18: a maker's fee showed that its counterparty was being liquidated

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** With fee tiers, a fill against a liquidation earned no rebate and no volume.

**Cause.** The liquidation's fee can be zero, and the insurance fund must pay nobody.

**Fix.** In a market with tiers a liquidation pays at least the lowest taker fee, which exceeds every rebate, and its limit leaves room for that. The rebate comes out of that fee, and both sides get the volume.

**Test.** `FeeTiers.AMakerCannotTellALiquidationFromAnOrder` and `ALiquidationThatCannotPayTheRebateIsDeleveraged`.

**Cost.** In such a market a liquidation's limit is tighter by the taker fee.
