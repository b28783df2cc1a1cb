# A5: two processes with one key both sign in a split network

**Found by** the author of [the guard](../decisions/one-process-per-key.md), by reasoning. An independent tester (a model) reproduced it on a devnet.

**How it shows.** The old process stays connected to under a third of stake, and a standby starts among the rest. Both vote, and conflicting signatures get the validator slashed. A replaced process also signs again if its
standby has stopped, and peers have restarted so that under a third of stake remembers the takeover.

**Cause.** No refusal reaches the old process, and it signs without a quorum of connections.

**Fix.** A process holds a lease while it has heard from a quorum within 1.2 s, by a clock that counts its own pauses. Peers accept another process only after 1.5 s of silence or a closed
connection, and a closed connection ends that peer's part of the lease at once. Without the lease the process makes no vote, proposal or promise until a quorum has answered a fresh nonce.
Timeouts and commit votes go on, because neither can conflict in a way that is slashed.

The answers give H, as in a restart. Whatever a standby has voted for is at most round H + 2, so the process votes above that. This needs no memory of the takeover, which closes the second case too.

| Option | Why not |
|---|---|
| Run the whole restart rule after each loss of a quorum | Every halt would end 300 ms later, and then skip 18 rounds, because all validators would give up their turns |
| Resume at once if a quorum of peers has not restarted since, and otherwise run the restart rule | It has the same cost whenever a third of stake restarts, and needs the mesh's nonces in consensus |
| Resume with no skipped round if no round has ended | Unsafe by one round: a standby can vote in round E + 2 while a quorum knows only that E has ended |
| A restart gives up 21 rounds as leader, not 18, so that a halt's survivors need give up none | It worked, but moved the first rounds of every chain, and one pacing test's gap from 120 to 129 ms. A restarted process now waits three rounds before it *promises*, which gives the same margin |

**Cost.** A halt ends one round trip and two skipped rounds later.

**Tests.** `tests/failover.test.js`, "only one process signs if a split leaves the old one with a quarter of stake", and the two of `standby_test.cpp`.
