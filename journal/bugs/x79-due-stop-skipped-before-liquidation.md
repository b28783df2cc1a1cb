# X79: a due stop did not fire before a liquidation in a move

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** An account paid 999 USD for a liquidation against the bid that its due stop would have taken for 45.

**Cause.** While a mark lags, a stop fired only for a group below maintenance margin, and only if it was no larger than the position. A group also closes at the floor of a pause, far above that margin.

**Fix.** The turn passes its closing groups to the trigger orders. A stop that exceeds the position fires as a protective order, so nothing opens at a lagging mark.

**Test.** `ForcedClose.DueStopFiresBeforeAGroupClosesAtItsFloor` and `DueStopThatExceedsThePositionFiresFirst`.
