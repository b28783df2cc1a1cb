# X64: one paused market's kept profit made another's wrong mark final

**Found by** an independent tester (a model), on a devnet of four validators, in an attack on [kept profit](../decisions/kept-profit.md). No release had it.

**How it showed.** Two markets were paused, and an account's kept profit in the second exceeded its equity. The first resumed, at 1,000 in place of its wrong mark of 1,400. The account's long there closed at 1,400,
and the short lost 4,000 of its 10,000 USD. The account was solvent at the true prices.

**Cause.** An account with E < K closes at its next loss, at the mark. The correction counted as such a loss. Likewise, funding that was due closed a position at a kept mark that was wrong against it.

The tester's first search on the library missed it, because it checked the bystander only if every account had E >= K. The devnet found it by accident: the set-up's first price counted as a jump.

**Fix.** A market awaits its correction from the start of a pause until a move has replaced the kept mark. For a group with a position there, that move's floor is lowered by the position's own
kept profit, as far as the move takes it back. The floor applies only if the move would end below it.

| Option | Why not |
|---|---|
| No floor in a correction | A true loss of any size in one market would spend the other's kept profit |
| Lower the floor by the kept profit at the current mark | Each check within the move would lower it again |
| Measure from the equity after the move's funding | The funding would be paid from kept profit. So the market remembers the funding that the move has charged |

`PauseChecker` has the new rule. It differs from the old one only if one market is paused in the step that corrects another, which seed 8,077 of the random scenarios does. 123,000 scenarios pass, and the engine agrees with the model on 2,500 seeds.

**Review.** A second reader (a model) found three gaps in this fix, and closed them. Each has a `SpentProfit` test.

| Gap | Correction |
|---|---|
| The correcting report could begin a new day and drop the mark from before the jump. The position then had no kept profit to give back, and closed at the wrong mark | The ranges of marks do not rotate while a market awaits its correction |
| A correcting move that ended early, for example at a third market's pause, counted as the correction. The next move closed the position at the wrong mark | Only a move that reaches its last step counts |
| `liquidation_price` of a position at a kept mark ignored the other market's floor in the pause, and the correction after the resumption | It counts both |

**Tests.** `Deficit.KeptProfitOfAnotherMarketDoesNotStopACorrection` and `FundingThatIsDueDoesNotCloseAPositionAtAKeptMark` fail without the fix. `LossBeyondACorrectionSpendsNoKeptProfitOfAnotherMarket`
checks its limit. On the devnet the short now keeps 9,998.50 USD, which is its deposit less its fee.
