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

**Tests.** `HeartbeatTest.ALightClientKeepsItsConnectionIfEveryValidatorIsAsSlow`, `LateRepliesDoNotProlongTheCheckForALag`, `ConnectionMonitorTest.UnreadInputPostponesADeadlineForAtMostTheConnectTimeout`
and `NetworkTest.ReportsInputUntilItIsRead`.
