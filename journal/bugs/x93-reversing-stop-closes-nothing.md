# X93: a stop that would reverse a position closed nothing

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** A sell of 190 against a long of 95 met one bid of 200 and was cancelled without a fill. The long was liquidated later. Against two bids it closed.

**Cause.** The closing and the opening lots were checked as one fill.

**Fix.** If either side's check fails, the lots that close its position trade alone. The fill-or-kill check now returns to a partly filled order as matching does, or the two could disagree.

**Test.** `IsolatedMargin.ReversalThatLacksMarginStillCloses`.
