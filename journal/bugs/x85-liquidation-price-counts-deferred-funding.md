# X85: the liquidation price counted funding that was not charged yet

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** A long read 140.4, and was liquidated at 140.6.

**Cause.** The read counted the due funding of a paused market, which is charged only at its next fresh mark.

**Fix.** A market without a fresh mark adds its due funding only to its own position's price.

**Test.** `Pause.LiquidationPriceOmitsTheDueFundingOfAStaleMarket`. The tester's script waits for a rate that a paused market publishes. Since [X94](x94-paused-wrong-mark-sets-funding.md) there is none, so its set-up fails. The test reaches the same state through a stale mark.
