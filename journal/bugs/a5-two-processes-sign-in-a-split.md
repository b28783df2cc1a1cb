# A5: two processes with one key both sign in a split network

**Found by** the author of [the guard](../decisions/one-process-per-key.md), by reasoning. An independent tester (a model) reproduced it on a devnet. **Partly open.**

**How it shows.** The old process stays connected to under a third of stake, and a standby starts among the rest. Both vote, and conflicting signatures get the validator slashed. A replaced process also signs again if its
standby has stopped, and peers have restarted so that under a third of stake remembers the takeover.

**Cause.** No refusal reaches the old process, and it signs without a quorum of connections.

**Fix.** A process holds a lease while it has heard from a quorum within 1.2 s, by a clock that counts its own pauses. Peers accept another process only after 1.5 s of silence or a closed
connection, and a closed connection ends that peer's part of the lease at once. Without the lease the process makes no proposal or promise until a quorum has answered a fresh nonce.

The answers give H, as in a restart. A standby has led no round above H + 18, so the process leads none up to that. This needs no memory of the takeover, which closes the second case too.

**What remains.** Both processes still vote. Their votes differ only if a leader equivocates, and sends one block to each. The first version stopped votes too, and failed
`StoredData.PricesAndDepositsContinueInAPartialPartition`: of four validators one is dead, and two reach each other only through the third. Each of the two hears a quarter of stake, exactly as if a standby had taken the rest.
Only the third could tell it otherwise, and that one may be the faulty leader. So no rule keeps both that liveness and this safety. We kept the liveness, since the slashing needs an operator's mistake, a split and a faulty leader at once.

| Option | Why not |
|---|---|
| Run the whole restart rule after each loss of a quorum | Every halt would end 300 ms later, and then skip 18 rounds, because all validators would give up their turns |
| Resume at once if a quorum of peers has not restarted since, and otherwise run the restart rule | It has the same cost whenever a third of stake restarts, and needs the mesh's nonces in consensus |
| A standby signs a notice of its takeover, which peers pass on | It stops votes without costing liveness, but a faulty neighbour withholds it |
| A restart gives up 21 rounds as leader, not 18, so that a halt's survivors need give up none | It worked, but moved the first rounds of every chain, and one pacing test's gap from 120 to 129 ms. A restarted process now waits three rounds before it *promises*, which gives the same margin |

**Cost.** After a halt, the first proposal waits for one round trip.

**Tests.** Those of `standby_test.cpp`. `KnownIssueA5*` is expected to fail, because both processes vote.
