# X23: a pause kept a wrong mark, and its profit was withdrawn

**Found by** an independent tester (a model), who attacked the first fixes of version 3. The feed went wrong, the market was paused and the feed repaired. A short with 10,000 USD then withdrew 48,000.

**Cause.** The fix of [X5](x5-paused-mark-liquidates.md) also refuses the correction, and the withdrawal rule held back only the notional at the kept mark.

**Fix.** A paused position's unrealized profit is a reserve, which backs no withdrawal, transfer or new risk. A close near the mark is exempt from reserves, or a long pause would lock the account's other positions.

**Test.** `Containment.ProfitFromBeforeAPauseBacksNothingButAClose`, which shows the fault under version 2. The tester's script passes.

**Cost.** True profit is unusable during a pause too. A loss at the kept mark still counts toward the liquidation of the account's other positions.
