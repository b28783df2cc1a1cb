# X66: an account below its kept profit closes at the top of a spike (open)

**Found by** an independent tester (a model), on the exchange library, after [X64](x64-kept-profit-stops-a-correction.md). No release had it.

**How it shows.** An account's kept profit in a paused market exceeds its equity. It is also long 20 of another market at 100, whose mark spikes to 140 and returns. With no bid there, the long is deleveraged at 140.
The short loses 800 of its 1,000 USD. Without the pause it would lose nothing.

**Cause.** The floor is the lower of K and the present equity, so it rises with every gain. The account thereby has a stop that trails its equity and is guaranteed by the other side.

**Why it is open.** The floor would have to stay at the equity with which the pause began. That needs a figure per account, which each deposit and fill during the pause updates, in the engine and in the model.

**Test.** `Deficit.KnownIssueX66AccountBelowItsKeptProfitClosesAtTheTopOfASpike` is expected to fail.
