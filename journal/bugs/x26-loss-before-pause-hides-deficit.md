# X26: a loss just before a pause hid a deficit

**Found by** an independent tester (a model), who attacked the first fixes of version 3. The loser's equity stayed at -3,485 USD with no bad debt, and the winner withdrew everything.

**Cause.** The fix of [X19](x19-gap-deleverages-unmoved-market.md) gave a share of the deficit to a paused position with a recent loss, which cannot be closed.

**Fix.** A paused position's loss counts only after the other positions' losses since entry.

**Test.** `Containment.LossJustBeforeAPauseHidesNoDeficit`, which shows the fault under version 2. The tester's script passes.

**Cost.** None known.
