# X48: a settlement's reserve can cancel a stop in another market

**Found by** a model, as a lead that a unit test confirmed. It was not run on a network.
An account with 1,000 USD has 720 reserved for a settlement. Its stop in another market meets a bid 4% below the mark, and does not fill.

**Cause.** `is_margin_change_allowed` exempted a close from the reserve only if it loses less than the maintenance margin that it releases.
Any other close had to leave initial margin, or keep the margin ratio, after the reserve. Liquidation uses the mark, so the position stays open.

**First fix.** A close was also allowed if it left maintenance margin after the reserve. One that left less was still refused, because a loser could
otherwise pass its reserved collateral to a second account by a bad fill and leave bad debt, as in X42.

**Fix.** No equity can be negative any more ([the design](../decisions/mark-moves.md)), so that fill leaves no bad debt, and every close is exempt. The loss at
the announced price still blocks withdrawals and new risk. A loser can still give away equity by closing another position at a bad price, once, and
is then deleveraged before the settlement price.

**Test.** `AnnouncedSettlement.AllowsAStopThatLeavesLessThanMaintenanceMargin`, which was expected to fail in release 0.5.0.
