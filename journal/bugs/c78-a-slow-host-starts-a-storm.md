# C78: a slow host with thousands of light clients made them all move

**Found by** an independent tester (a model), with 40,000 clients at 150,000 orders/s on 21 validator hosts and 6 load hosts.

**Symptom.** 35,572 of 3,000,000 orders were dropped, and the generator was 1.6 s late at p99. All but 4 drops were on the two load hosts from which other tenants took 2.1 and 2.7 of 8 vCPUs. The other four hosts
were 1.6 to 4.9 ms late. On 8 idle vCPUs, one host's 6,667 clients and 25,000 orders/s take 2.1 cores, with no failover and a light clients' p99 of 6 to 11 ms. So the cost was not the cause.

**Cause.** A light client closed its connection after 62 ms without a frame, even if the reply lay unread in its own socket, or every path from its host was as slow. Its orders then waited for a handshake and a login,
and expired after 400 ms. The handshakes made the host slower, and more clients moved. A timeout's 2 ms of grace did not help, since a loop reads only 128 sockets in a turn.

**Fix.** In the C++ SDK, for light clients:

- The old connection stays open until a new one is ready. If it answers first, the client returns to it, cancels the attempt, and keeps the timeouts of [C69](c69-storm-after-a-halt.md) for 4 to 12 s.
  The attempt starts when it did before, so leaving a dead validator takes no longer.
- A return reverts the backoff. Otherwise a validator could prolong the check for a lag by answering late.
- Probes and moves wait up to 500 ms while the socket has unread input.

The generator also gives light clients their own threads, since no real maker shares one with them. The TypeScript SDK is unchanged: its timeouts count ticks of its own loop, and its processes hold few clients.

The first version forgot to restore the client's position in its ranking of validators. After six returns its next move went to the validator that it was leaving, which the second test below found.

6,667 clients at 25,000 orders/s for 10 s on 3 shared Xeon vCPUs, and 4 validators on 3 more, with proof `none`. In turn, the validators and the generator were each stopped three times for 120 ms.
The runs alternated. The changes, which include [C77](c77-accept-queue-overflows.md)'s, were not measured apart, except that a version without the check for unread input still dropped orders in two such runs of three.

| | Refused | Dropped | Light clients' p99, ms | Failovers and failed attempts |
|---|---|---|---|---|
| Before | 84; 918; 1,351 | 11,622; 0; 6,392 | ∞; 414; ∞ | 9,693; 1,039; 6,929 |
| After | 0; 0; 0 | 0; 0; 0 | 167; 156; 156 | 1,391; 752; 810 |

On 21 validator hosts and 6 load hosts, at 150,000 orders/s for 20 s with proof `none`, one run each in turn. Latencies are p50 / p99 in ms.

| | Refused; dropped | Send lag p99 | Light | Direct | Bare round trip |
|---|---|---|---|---|---|
| Before | 5,956; 29,073 | 3,588 | 15 / ∞ | 7.8 / 4,178 | 6.0 / 43 |
| After | 4; 16 | 4.3 | 13 / 99 | 7.1 / 49 | 5.5 / 47 |
| After, without light clients | 0; 0 | 1.5 | | 3.8 / 15.6 | 2.8 / 26 |

**Open.** The targets are missed: no refusal, 30 ms for light clients, and within 20% for direct ones. The p99 of one bare round trip is itself above 30 ms there, and rises with the light clients' packets, of which a load host's
user-space tunnel sends 33,000 a second. A light order takes two round trips.

A further run with the fix gave no merged report. One load host, which lost 2.6 vCPUs to other tenants, took 31.6 s for its logins instead of 3 to 4 s, and missed the start time. The cause is not known. Another, which lost 2.8,
dropped 5,173 orders in a storm that ended after 7 s. Its moves were for unanswered orders and old blocks, which the fix does not damp.

**Tests.** `HeartbeatTest.ALightClientKeepsItsConnectionIfEveryValidatorIsAsSlow`, `LateRepliesDoNotProlongTheCheckForALag`, `ConnectionMonitorTest.UnreadInputPostponesADeadlineForAtMostTheConnectTimeout`
and `NetworkTest.ReportsInputUntilItIsRead`.
