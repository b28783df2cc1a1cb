# V65: one unstable source vetoed any number of right ones

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** A source alternated between two wrong prices, or was 3 s late in a fall. The feeder gave no price, the mark went stale and no stop fired. Release 0.5.0 was right.

**Cause.** The fix of [V52](v52-frozen-sources-outvote-live-one.md) required the majority to change after the dissenter took its price, and each move of the dissenter started that anew.

**Fix.** A source also outvotes another if it has changed in this round, or in the last three while that one was already dissenting. The record of every pair's earlier prices is replaced by one anchor per source.
The first fix had no limit of three rounds, which caused [V77](v77-frozen-sources-outvote-again.md).

| Option | Result, by reasoning |
|---|---|
| Only "since the dissent began" | Two wrong sources that are wrong in alternate rounds veto five right ones in every round |
| One veto per source and minute | The source that leads in a crash spends its veto, and two that then freeze outvote it |
| **Chosen** | A live majority is never vetoed |

**Cost.** Sources that freeze set the price for up to four rounds from their last change, which is 2 s. The first of them looks exactly like two right sources and a wrong one, so no rule can serve both.
`SourcesOutvoteAnotherOnlyAfterTheyChange` demanded no price in that round, which prescribed this bug. It now expects the price there and none in the next, and its last check comes after the three rounds. The process tests of V52 and V61 are unchanged.

**Test.** `PriceAgreementTest.ALiveAndRightMajorityGivesItsPriceInEveryRoundWhateverTheOthersDo`: 100,000 rounds with minorities that are late, frozen, down, alternating, slightly wrong or huge.
