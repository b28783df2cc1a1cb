# X44: collateral that a stale or paused position held back left through a trade

**Found by** an independent tester (a model). A paused long with nothing withdrawable lost 8,800 USD to its second account in another market. At the resumption, the honest short got 7,848 USD too little.

**Cause.** Only withdrawals held back the notional of a position without a fresh mark.

**Fix.** From version 3, an order or fill that opens or enlarges a position must leave that notional too. Limiting only the instant loss would not do: a position opened at the mark can be closed at the band.

Closes are exempt, or a late feed would cancel stops in other markets. So a position that the account already held elsewhere can still lose up to the price band.

**Test.** `Containment.CollateralOfAnUnpricedPositionBacksNoNewRisk` shows the fault under version 2. Both variants of the tester's script pass.

**Cost.** A leveraged cross position in such a market keeps its account from opening any other, even a hedge, until the mark is fresh.
