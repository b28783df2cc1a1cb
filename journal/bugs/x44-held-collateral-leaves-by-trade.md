# X44: collateral that a stale or paused position held back left through a trade

**Found by** an independent tester (a model). A paused long with nothing withdrawable lost 8,800 USD to its second account in another market. At the resumption, the honest short got 7,848 USD too little.

**Cause.** Only withdrawals held back the notional of a position without a fresh mark.

**Fix.** From version 3, an order or fill that opens or enlarges a position must leave that notional too. Limiting only the instant loss would not do: a position opened at the mark can be closed at the band.

Closes are exempt, or a late feed would cancel stops in other markets. So a position that the account already held elsewhere can still lose up to the price band.

**Test.** `Containment.CollateralOfAnUnpricedPositionBacksNoNewRisk` shows the fault under version 2. Both variants of the tester's script pass.

**Cost.** A leveraged cross position in such a market keeps its account from opening any other, even a hedge, until the mark is fresh.

## Protocol version 5

Closes were exempt, so a loser gave 12,000 USD to its second account by selling 8% below the mark, and the other side of an announced settlement got 7,800 of 18,000.
Margins now separate the losses at a known price, the report or an announced one, from the rest of the held equity. A close that leaves less equity than those losses may cost only the maintenance margin that it releases, as a liquidation could.
The stops of [X48](x48-reserve-cancels-stop.md) still fill.

**Open.** A paused or stale mark has no known loss. Holding its whole notional against closes would stop every stop with more slippage than the maintenance rate, in each outage of one feed.

**Tests.** `ForcedClose.CloseAtABadPriceLeavesTheLossAtAnAnnouncedPrice`. `KnownIssueX44CloseAtABadPriceSpendsWhatAPauseHolds` is expected to fail.
