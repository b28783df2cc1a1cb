# V77: the first fix of V65 let two frozen sources outvote a live one again

**Found by** an independent tester (a model), who was asked to break that fix, with real feeders and mocks. No release had it.

**How it showed.** The mark stayed fresh and 11 to 21% wrong for a minute, in two ways.

| Cause | Fix |
|---|---|
| A majority that won only by being live in that round also marked the dissenter as an outlier. Whenever it showed that text again, it had no vote | Only a majority that changed after the dissenter took its price marks it, and any other text clears the mark |
| One change after the dissent began outvoted for ever, however far the dissenter then moved. The journal had called that a cost, for a source that stays wrong. It also hit the source that leads a fall | That holds for three rounds |

**Tests.** `PriceAgreementTest.SourcesOutvoteAnotherOnlyAfterTheyChange` and `SourcesThatFreezeOutvoteAMovingOneForThreeMoreRoundsAtMost`.
