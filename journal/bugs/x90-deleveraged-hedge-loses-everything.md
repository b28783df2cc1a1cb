# X90: a hedge lost all equity after one leg was deleveraged (partly open)

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** Both markets fell 30% with no bids. The short was deleveraged early, the long closed far lower, and nothing was left of 30,000 USD.

**Cause.** The ranking took a hedge first, because its leg looked profitable and leveraged. The rules then let the remaining leg lose everything.

**Fix.** Two rules. The ranking counts a position's profit net of the losses of its group's other positions, so hedges go last. And an account that is deleveraged in a move gets a floor for the rest of that move: nine tenths of its equity, or of its equity at the reports if that is lower.

| Other option | Why not |
|---|---|
| A floor of the whole equity | Any deleveraging of a large maker with one losing position would cancel its quotes and close positions |
| A floor only if the account would be liquidated anyway | An account with 30,000 USD would keep all, and one with 60,000 would lose 55,000 |
| Close the other leg together with the first | The chain cannot tell which positions hedge each other, and would close healthy accounts in every market |

**Open.** The floor ends with its move. If the fall comes in several reports and no unhedged winner is left, the remaining leg is exposed to the later ones. Its owner gets the fill at once and can close, but only if somebody bids. A floor that outlasts the move would be a stop that the other side guarantees.

**Test.** `ForcedClose.DeleveragingTakesAnUnhedgedWinnerFirst` and `HedgeThatLosesALegToDeleveragingKeepsItsEquity`, which keeps 27,000 USD. The random scenarios check the floor. `KnownIssueX90HedgeThatLosesALegIsUnprotectedInLaterMoves` is expected to fail.

**Cost.** The other side of the remaining leg is deleveraged earlier, and loses more of its gain. `PriceGap.DeleveragingReachesTheWinnerBehindHedgedAccounts` shows how much.
