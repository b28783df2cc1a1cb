# X65: profit at a wrong mark that no pause keeps pays for another market's loss (open)

**Found by** an independent tester (a model), on the exchange library. The author of [kept profit](../decisions/kept-profit.md) had named the limit. It is a regression from release 0.5.0.

**How it shows.** An account with 1,000 USD is short 70 of A and long 20 of B, both at 100. B is reported at a wrong 140, and goes stale or stays fresh. A rises to 117, and B returns to 100.
B's short, whose entry price is 100, ends with 800 of its 1,000 USD. Under the rules of version 3 it loses nothing.

**Cause.** The chain trusts a mark until a pause, so the account survives A's rise. The correction bankrupts it at 110, and version 4 has nobody else to charge.

**Why it is open.** Keeping profit at every stale mark would close hedges whenever a feed fails for ten seconds, and would not cover a fresh wrong mark. Pause a market as soon as its mark is known to be wrong.
Stopping its feeders is not enough.

**Test.** `Deficit.KnownIssueX65ProfitAtAWrongMarkThatNoPauseKeptPaysForAnotherLoss` is expected to fail.
