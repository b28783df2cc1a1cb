# X66: an account below its kept profit closed at the top of a spike

**Found by** an independent tester (a model), on the exchange library, after [X64](x64-kept-profit-stops-a-correction.md). No release had it.

**How it showed.** An account's kept profit K in a paused market exceeded its equity. It was also long 20 of another market at 100, whose mark spiked to 140 and returned. With no bid there, the long was deleveraged at 140.
The short lost 800 of its 1,000 USD. Without the pause it would have lost nothing.

**Cause.** The floor was the lower of K and the present equity, so it rose with every gain. The account thereby had a stop that trailed its equity and was guaranteed by the other side.

**Fix.** Each account stores its floor. Only a mark that freezes raises it: by that position's kept profit, and up to the equity at that moment. Each review lowers it to K, or to the equity if a correction or
a closing fill left less. Gains and deposits can therefore be lost again, and the paused market's other side never risks more than it did when the pause began.

| Option | Why not |
|---|---|
| Store the kept profit that was spent, K - E, instead of the floor | If one of two paused marks proves true, that amount would make the other's kept profit spendable |
| Cap each position's kept profit when its market is paused | The market paused second could get no protection, even after the first has resumed |
| Let a deposit raise the floor | The account would still close at its next loss until it had deposited all of K - E. It also needs a rule for withdrawals |

The first version cached the spent amount with the account's margins, which took an account past its five cache lines. The floor alone fits, and adds 8 bytes per account to a snapshot.

A spike that is at its top when the pause begins still enters the floor. That is [X65](x65-unpaused-wrong-mark-pays-other-loss.md).

**Tests.** `Deficit.AccountBelowItsKeptProfitSurvivesASpike` is the tester's case. The `SpentProfit` tests check the exact liquidation price after a spike, a deposit, a closing fill, a correction and a second pause, across restarts.
The random scenarios now also fail if a move closes an account that it would leave with the equity that it had when a mark last froze. Without the fix that happens at seed 1,271.

That check first failed with the fix too, at seed 27,511. A hedge exactly at its floor closed in a move that ended with a net gain, because the first step rounds against the gaining leg. The first reaction was to
exempt such accounts in the checker, which was wrong: at seed 151,495 the same rounding failed the older check against K, in a move that gained 1,090 USD. Now the floor applies only if a move would end below it, as it already did for corrections,
and the exemption is gone. `Deficit.HedgeAtItsFloorSurvivesAMoveThatGains` covers it. The cost: if such a move is interrupted, by its early end or by the deleveraging of a leg, the equity can stay below the floor by a tick of each gaining position and the move's funding.

328,000 scenarios pass, and the engine agrees with the model on 6,000 seeds.

## Protocol version 5

The fix had a cost, which an independent tester (a model) showed. A healthy hedge whose legs had moved by more than its equity lost one leg at the first tick of a pause, and then all of 11,940 USD.
The floor is now the kept profit less the recent losses of the account's other cross positions. [Kept profit](../decisions/kept-profit.md#protocol-version-5) compares the options.
`Pause.KeepsNoProfitThatTheHedgeHasLost` and `KeepsTheProfitBeyondTheLossOfAHedge` test it. The old test of the closing hedge now runs under version 4.
