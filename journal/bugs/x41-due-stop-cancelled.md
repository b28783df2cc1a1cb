# X41: a due stop was cancelled without firing

**Found by** an independent tester (a model). A solvent isolated position stayed open without its stop, because a stranger was bankrupt in its market while the owner's cross group was liquidated.

**Cause.** The stop waited for the stranger's liquidation ([X32](x32-entry-stop-evades-deleveraging.md)), and the cross group's liquidation cancelled every order of the account.

**Fix.** In version 3 that liquidation spares due trigger orders against isolated positions. They fire when their market matches again, normally in the same block.

**Test.** `Deficit.DueStopOfAnIsolatedPositionOutlastsTheCrossLiquidation` failed before the change. The tester's script passes.

**Cost.** None known.
