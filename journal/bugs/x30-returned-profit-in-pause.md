# X30: a paused loss hid a deficit when a gap took back a profit

**Found by** an independent tester (a model), who attacked the second fixes of version 3. The loser stayed at -4,009 USD with no bad debt.

**Cause.** The fix of [X26](x26-loss-before-pause-hides-deficit.md) ranked a paused loss equally with profit that another position gave back.

**Fix.** Paused losses bear a deficit only after all other recent losses.

**Test.** `Containment.PausedLossComesAfterProfitThatWasGivenBack`, which shows the fault under version 2. The tester's script passes.

**Cost.** None known.
