# K77: a validator that did not sign yet penalized an honest leader

**Found by** a developer (a model), when a simulator test failed after unrelated changes had moved its timing.

**How it showed.** `Traffic.AValidatorReceivesAndStoresFewBytesPerOrder` had a finality p99 of 88 ms against its 75, with no fault. One lane's orders missed a whole block.

**Cause.** At the start, four validators got the first timeout certificate just before their own restart inquiry ended. For them that round had lasted 360 ms, so they penalized its leader, which had abstained as they had. For the next 2 s one of them
sent that leader neither witnesses nor clients, while the others let it lead. The same race can follow any restart.

| Option | That test's p99 | Other effects |
|---|---|---|
| A validator judges a leader only while it may sign | Passes | Covers only this race. It moved the timing of `sim.no_lane_escapes_the_pressure`, which then had 37 blocks for 38 |
| A certified block lifts its leader's penalty | 59 ms | A leader whose late block is certified after a timeout would escape its penalty |
| A penalty changes the upcoming leaders only once a quorum shares it | 69 ms | It also changed who sends heartbeats after every shared penalty, and one gap was 91 ms for 90 |
| **The same, but a penalty also counts for the 130 ms that peers need to report theirs** | 64 ms | Covers every cause of a lone penalty, and leaves shared ones as they were |

**What remains.** The failure under the first option was no effect of it, and is part of K18. Three rounds timed out as the overload began, and one leader was then skipped in every turn. The chosen option
passes that seed because its timing differs, not because it fixes that.

**Test.** That one, unchanged.
