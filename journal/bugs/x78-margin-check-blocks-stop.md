# X78: the margin check blocked a protective stop for good

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** Below initial margin, a stop never filled against bids 1.2% away, although the fill left 8,000 USD against a maintenance margin of 4,500.

**Cause.** Below initial margin a fill had to keep the ratio of equity to maintenance margin. Closing a position with a low rate lowers that ratio at any slippage.

**Fix.** A fill that only closes passes if it leaves maintenance margin beside the held losses.

**Test.** `ForcedClose.StopFillsIfItLeavesMaintenanceMargin`.
