# When an order is sequenced

## Problem

`sequenced` promises that no later order passes, unless the order's own round fails. Two things broke that: a leader that counted as down returned ([C84](../bugs/c84-open-round-moves-back.md)),
and the order waited behind a gap in its stream ([C85](../bugs/c85-sequenced-behind-a-stream-gap.md)).

## Decision

1. Only a leader's cutoff, its proposal or the end of its round closes a round.
2. Each action that a bundle awaits must be promised for the bundle's own round, or be passed by an outcome. A bundle of named cancels awaits nothing.

| Option for the stream | Result |
|---|---|
| An awaited action only has to be sequenced itself | Not built. It costs nothing, but that action's round can fail alone. If its ingress was that round's leader, the action is lost, and the later order waits three blocks although its own round is final |
| The same round, by the promises that the client verifies anyway | p99 of sequencing 15.8 ms in `PathMisuseTest`, at 500 orders/s on a virtual clock |
| The same round, also by the second leader's unverified promise (chosen) | p99 15.4 ms. 11% of the orders took over 5 ms, in about six rounds of ten |
| Asking a third leader whenever one declines | Not built. It adds requests to the path of pre-confirmations |

The guess was that the second leader's promises would remove the wait. They do so only in part, probably because an order that just misses a cutoff is promised by one leader only. The next round's orders then wait
for its outcome, which comes about 15 ms after the cutoff.

## Cost

Pre-confirmation and finality do not change, nor does the sequencing of cancels while all leaders are up. An account with one action in flight pays only for dead leaders.

| Simulator, virtual time | Release 0.6.0 | Now |
|---|---|---|
| One account at 500 orders/s: p99 of sequencing | Under 10 ms, the test's limit | 15 ms |
| Six dead leaders in a row, 3 ms a link: the longest sequencing | 12 ms for a cancel | 72 ms |

`tuvalo bench --validators 4 --rate 2000 --duration 8 --proof-profile none`, alternately, on 4 cores of a machine with a load average of 100 to 190. So only the ratios mean anything. Latencies are p50 / p99 in ms.

| Run | Pre-confirmation, 0.6.0 | Now | Sequencing, 0.6.0 | Now |
|---|---|---|---|---|
| 1 | 12 / 145 | 10 / 165 | 23 / 226 | 48 / 428 |
| 2 | 10 / 293 | 7 / 86 | 19 / 324 | 30 / 594 |
| 3 | 6 / 85 | 7 / 79 | 13 / 153 | 22 / 170 |

The cost at full size has not been measured.

## Tests that changed

Three tests demanded the early report. Each keeps its limit for pre-confirmations or for cancels, and bounds the new delay: `DeadLeadersTest.TheNextLiveLeaderPromisesBeforeTheirRoundsAreSkipped`,
`PathMisuseTest.ATraderWhoMisusesTheDirectPathSlowsOnlyItself` and `EarlyPromiseTest.WaitsForTheEarlierCutoffAndCausesNoMove`.
