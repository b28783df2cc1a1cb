# K40: a power loss of a third of stake stopped results for up to 240 ms

**Found by** a developer (a model) in `peak_model --fault power-loss`, whose gap seemed to rise from 90-118 ms to 190 after changes to flow control and the consensus lease.

**It was probably no regression.** The lower figures were of three seeds, and [14 earlier seeds](../decisions/failed-validators-at-the-peak.md) had given 82-171. Any change of timing draws the stalls anew. The older commits were not run again.
My first guess was that dead leaders, which acknowledge nothing, made lanes report a network delay that postpones hedges. The reported delay stayed at zero.

**Causes.** The long gaps are of seeds in which the next leader is among the dead.

1. Only the next leaders count as silent after 34-48 ms, and the others after 150. So the next leader carried the dead lanes' orders through dead relays, and voters waited 25-45 ms for its batches.
2. The checks that dead checkers had left became hedges, which wait behind a validator's own duties for up to 100 ms. The block was final, and waited 35-110 ms for its verdicts.

**Fix.** When the round of a leader that has just fallen silent ends, every validator has sent a timeout or sends a heartbeat. One round trip later, the short timeout applies once to all peers.
And the substitute of a checker that goes down takes its open batches as its first duties.

The longest gap in ms, on seeds 1 to 24. The last three rows also have the [changes to promises](../decisions/promises-through-faults.md).

| Build | Mean | Longest | Seeds over 150 |
|---|---|---|---|
| Neither | 127 | 237 | 8 |
| Only the silence check | 120 | 274 | 4 |
| Only the substitutes' duties | 127 | 202 | 8 |
| Both | 107 | 179 | 2 |

Those runs saved every order. On three intermediate builds, one seed left 12 of 46,896 orders unsaved, which was not traced.

**What remains.** With 32% of stake gone, every step needs every survivor, so each stall of 3-25 ms adds to the gap. The dead checkers' backlog also exceeds the survivors' capacity for about 60 ms.

**Tests.** `PeerHealthTest.ASilenceCheckAppliesTheShortTimeoutOnce` and `SchedulerTest.TheCheckOfACheckerThatWentDownPrecedesLaterDuties`. `SchedulerTest.ReplacesCheckersThatWentDownAfterTheBatchArrived` now expects no delay, where it allowed 10 ms.

## Still open: several starved leaders

An independent tester (a model) stopped three of ten validators for 100 or 120 ms at a time, on links of 25 ms, and found gaps of over 250 ms between blocks. At full size, 29% of stake down gave 9 to 18 blocks/s.

`KnownLimitsTest.KnownIssueK40StarvedLeadersCostMoreThanOneSlotEach` does the same, and is expected to fail. Its eight groups of consecutive leaders gave gaps of 186 to 406 ms, five of them over 250.
It stops at the first such gap. The cause was not traced. Validators that ran for 50 ms between stops of 100 ms delayed finality by at most 149 ms, and those that ran for 1 ms by 306.
