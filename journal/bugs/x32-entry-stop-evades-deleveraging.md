# X32: a liquidation fired an entry stop in a suspended market

**Found by** an independent tester (a model). A trader's isolated position of 20 USD was liquidated, its stop in another market bought the winner's position, and it lost 6,883 USD to the deleveraging.

**Cause.** An account's turn fired all of its due orders, unless their position had a reserve. A flat position has none.

**Fix.** In a suspended market, the turn fires only an order that does no more than close a position of a group under water. This is checked as each order fires.

**Test.** `PriceGap.LiquidationFiresNoEntryStopBeforeTheDeleveraging` failed before the change. The tester's script passes.

**Cost.** A stop that would reverse a position does not fire in such a block, and the liquidation of its group cancels it.
