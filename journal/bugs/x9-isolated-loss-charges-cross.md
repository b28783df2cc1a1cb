# X9: a fill moved an isolated position's loss to the cross balance

**Found by** independent testers (models). After a gap, a fill of 10 USD took the cross balance from 7,877 USD to 296. A reversal by one lot did the same.

**Cause.** Any fill that enlarged or reversed an isolated position refilled its equity to initial margin, from however far below.

**Fix.** In version 3 an enlarging fill moves only the margin, fee and instant loss of the added lots. A position under maintenance margin cannot grow, and
one whose margin does not pay for closing it cannot reverse. Refusing only bankrupt positions was not enough: just above zero, a small fill still replaced the whole loss.

**Tests.** `Containment.ReversalOfABankruptIsolatedPositionLeavesTheCrossBalance`, `IsolatedPositionUnderWaterCannotGrow` and
`GrowingIsolatedPositionTakesOnlyTheMarginOfTheAddedLots`. Each shows the old result under version 2. Both scripts pass.
Built against the exchange of `2b64310`, `Promises.HoldThroughGapsPausesAndSettlements` finds it at seed 0.

**Cost.** Adding to a losing isolated position leaves it below initial margin. The trader restores that with a transfer.
