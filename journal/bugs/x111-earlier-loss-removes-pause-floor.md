# X111: any recent loss in another market removed a pause's floor

**Status.** Fixed for gradual losses. Open for a loss that follows a jump of the other market.

**Found by** an independent tester (a model), on a devnet at protocol version 5. No release had it.

**How it showed.** A trader lost 5,000 USD in market 0, in steps of 2%. Market 1 then wrongly jumped in its favour by as much, and was paused. That gain paid for further losses, and market 1's short lost 3,518 USD at the correction.

**Cause.** The fix of [X66](x66-account-below-kept-profit-closes-at-spike.md) subtracted every recent loss of the other cross positions from the kept profit. `PauseChecker` had been loosened by the same formula.

**Fix.** The floor is at least the gain since jumps, less the other positions' losses since their own jumps. `PauseChecker` requires that floor.

**Cost.** A hedge whose paused leg jumped while the other leg never did keeps its gain since that jump, as in version 4. It can close at its next loss during the pause.

**Open.** A loss since an unrelated jump of the last two days still offsets the gain, and `PauseChecker` allows that. A market stores the time of only its last jump, so the engine cannot tell which jumps of two markets coincided.

**Tests.** `Pause.GradualLossDoesNotOffsetTheGainOfAJump` and `Pause.KnownIssueX111LossOfAnEarlierJumpOffsetsTheGainOfAJump`.
