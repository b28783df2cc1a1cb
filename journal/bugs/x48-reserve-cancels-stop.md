# X48: a settlement's reserve can cancel a stop in another market (partly fixed)

**Found by** a model, as a lead that a unit test confirmed. It was not run on a network.
An account with 1,000 USD has 720 reserved for a settlement. Its stop in another market meets a bid 4% below the mark, and does not fill.

**Cause.** `is_margin_change_allowed` exempted a close from the reserve only if it loses less than the maintenance margin that it releases.
Any other close had to leave initial margin, or keep the margin ratio, after the reserve. Liquidation uses the mark, so the position stays open.

**Fix.** A close is also allowed if it leaves maintenance margin after the reserve. Versions 1 and 2 have no reserves.

**Open.** A close that leaves less is still refused. Exempting every close would let a loser pass its reserved collateral to a second account by a bad fill, as in X42.
Allowing any close that leaves the reserve itself covered was not tried.

**Tests.** `AnnouncedReserve.AllowsAStopThatLeavesMaintenanceMargin`, whose stop did not fill without the fix. `AnnouncedReserve.KnownIssueX48CancelsAStopInAnotherMarket` is expected to fail.
