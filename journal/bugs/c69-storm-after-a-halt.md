# C69: light clients kept moving after a halt had ended

**Found by** an independent tester (a model), with [40,000 clients](../decisions/light-client-storms.md#40000-clients). In four runs of six, orders still failed 8 s after the halt, although blocks came at the full rate.

**Cause.** The cause was found with 10,000 clients on 4 validators and 4 cores, by counting failovers by reason and time. None came in the first second after the halt. Then every client returned to its 45 ms timeout for a
status at the same moment, 1 s after the eighth block. The first moves cost handshakes, those delayed other replies past 45 ms, and so on: 10,000 failovers in 8 s. The backoff does not help, since it is each client's own and
a stall's end resets it.

**Fix.** For a random 4 to 12 s after a halt, a light client keeps the timeouts of an idle one: 500 ms for a status, slow hedges, and no probe of another validator. The checks for a lag, for withheld heartbeats and
for an unanswered order are unchanged. A light client whose validator goes silent in those seconds moves after 200 ms instead of 60. The TypeScript SDK has the longer timeout too, without a measurement.

Raising the backoff instead would have lengthened the 2 s bound on withholding.

| 10,000 clients, 2,500 orders/s, alternating | Normal after the halt, s | After the kill, s | Failovers | Dropped |
|---|---|---|---|---|
| Before | Not within 8; not within 8; 1 | Not within 8; 6; 6 | 31,165; 31,081; 21,956 | 9,243; 9,040; 3,213 |
| After | 1; 1; 2 | 5; 5; 5 | 21,110; 21,588; 21,325 | 2,517; 2,266; 2,418 |

Other work shared the cores. The kill comes 9 s after the halt, so some clients still have the longer timeout then.

**Open.** Clients stay with the validators that ran during the halt, so the kill of one moved half of them. [C77](c77-accept-queue-overflows.md) and [C78](c78-a-slow-host-starts-a-storm.md) are storms without a halt.

**Test.** `HeartbeatTest.ALightClientStaysWithASlowValidatorOnlyInTheSecondsAfterAHalt` failed before. `sdk-halt-recovery.test.js` checks the TypeScript SDK on a simulated clock.
