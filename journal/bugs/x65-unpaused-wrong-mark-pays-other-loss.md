# X65: profit at a wrong mark that no pause keeps pays for another market's loss (open)

**Found by** an independent tester (a model), on the exchange library. The author of [kept profit](../decisions/kept-profit.md) had named the limit. The short's result is worse than in release 0.5.0.

**How it shows.** An account with 1,000 USD is short 70 of A and long 20 of B, both at 100. B is reported at a wrong 140, and goes stale or stays fresh. A rises to 117, and B returns to 100.
B's short, whose entry price is 100, ends with 800 of its 1,000 USD.

**Cause.** The chain trusts a mark until a pause, so the account survives A's rise. The correction bankrupts it at 110, and version 4 has nobody else to charge.

## Who paid in version 3

The first guess was that version 3 charged A's winner. It did not: the insurance fund paid. Both engines ran these cases with a fund of 1,000 USD, each with B fresh and with B stale, which changed no figure.

| Before B returns | Rules | A's winner gains | B's short ends with | The fund pays |
|---|---|---|---|---|
| No block ends after A's rise | Version 3 | 1,190 | 1,020 | 210 |
| 200 blocks pass | Version 3 | 1,190 | 1,000 | 200 |
| A's winner closes against the account, or sells to a later buyer, and withdraws | Version 3 | 1,190 | 1,000 | 200 |
| Each of these | Version 4 | 1,190 | 800 | 0 |

So three accounts that traded only with each other left version 3 with 200 USD more than they deposited. That is [X49](x49-fund-pays-matched-pair.md), which version 4 removed.

## No rule can fix it for a fresh mark

Require that (1) no set of accounts gains from the fund, (2) a group with its maintenance margin at trusted marks stays open and can close at those marks, and (3) an account without positions can withdraw its balance.

1. A true rise of B to 140 gives the chain the same inputs as a wrong one. At A = 117 the account has E = 610 and MM = 549.50. By (2) it stays open, and can buy A back at 117.
2. By (3), A's winner withdraws 2,190. Of the 3,000 that the three deposited, 810 remain.
3. B returns. By (1), the account and B's short share those 810. So the short cannot have 1,000.

Any fix gives up one of the three:

| Option | Gives up | Cost |
|---|---|---|
| The fund pays, as in version 3 | 1 | The three accounts may have one owner, who gains from each such reversal, true or wrong |
| Keep the profit of every jump or stale mark | 2 | A true jump or a feed that fails for ten seconds closes hedges. A price pushed up in small steps still passes |
| Delay the winner's withdrawal and charge it later | 3 | No profit is final while any former counterparty holds another position. If B's fall is true, A's winner pays for B's loss, which is the same bug reversed |

## A spike when a floor is set

The same limit applies if B is at its wrong 140 at the moment when A is paused, or when another paused mark is corrected. An account with E < K then gets a floor that includes its gain in B, and its long closes at 140.
Letting B take that gain back would charge A's other side if B's prices are true and A's kept mark is wrong. The inputs are the same, and the validators have declared only A wrong.

**Workaround.** Pause a market as soon as its mark is known to be wrong. Stopping its feeders is not enough. With B paused at 140 before A's rise, or together with A, its short loses nothing.

**Tests.** `Deficit.KnownIssueX65ProfitAtAWrongMarkThatNoPauseKeptPaysForAnotherLoss` and `KnownIssueX65WrongMarkAtTheStartOfAnotherPauseRaisesTheFloor` are expected to fail.
`UnpausedWrongMark.Version3PaidTheShortFromTheFund` runs the three steps on both engines.

## A stale mark

The proof above covers only a fresh mark. Freezing a mark whose reports end within an hour of a jump kept B's short whole in the first test. It was [removed again](x112-feed-outage-closes-healthy-hedge.md), because
a feed outage then closed healthy hedges.
