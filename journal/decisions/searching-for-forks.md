# Making the tests find a fork

**Problem.** A simulator that passes proves little unless it fails on broken rules. Seven known weakenings of the voting
rules each allow a fork, and the production code must have no switch for them.

**Injection.** Virtual predicates or a template parameter would shape production code for a test. Instead CMake writes a
mutated copy of `safety_rules.cpp`, and the test links it in place of the library's object file. Configuration fails if a
mutated expression is gone.

**The adversary.** Twins run honest code, which never proposes on a QC below the one that its timeout certificate
reports, so they cannot exploit `highest_qc_ignored`. The adversary therefore forges messages. An auditor reports a fork
as soon as two conflicting finality proofs could be assembled from the signatures sent.

| Search | Weakenings caught within 25-30 s each |
|---|---|
| 400 independent random steps: show a certificate, forge a proposal, restart | 4 of 7 |
| A script per round, with each seed's own probabilities | 0 of 7 |
| The same, with fake heartbeats, and forging before the round times out | 6 of 7 |
| Also keeping the next leader uninformed, and timing out early more often | 7 of 7, at seeds 0, 6, 164, 0, 5, 2 and 45 |

The second row was my mistake twice over. The honest nodes suspected the silent Byzantine leader and skipped it, and the
script waited past the round's deadline before it forged anything.

`no_lock_on_commit_vote` is masked in a running validator, whose timeouts always report its highest QC. It forks only when
the validators restart right after their commit votes, so the adversary restarts them.

**The model.** The first Promela model let any validator act in any round at any time: 1.8M states and 28 s for three
rounds, and no result for four in 100 s. `two_chain_with_gap` needs four. Votes and timeouts depend only on earlier rounds,
so searching them round by round loses no behavior, and lets the state forget old timeouts: 10.5M states and 48 s for four
rounds. Leaving out commit votes on blocks that are already final, with one process per validator, gave 6.7M states and
17 s.

**A false alarm.** One of 20,831 seeds of the consensus swarm reported a vote sent before its record was synced. A probe
showed that the swarm's disk had reported the sync before it made the write: the two were separate events, and a pause
that replaced a longer pause let the second overtake the first. The sync event now follows from the write event. The check
is unchanged.

## Details as of release 0.6.0

| It learns of the other branch from | Check |
|---|---|
| A finality proof or a fetched block | The block's hash and its parent's are compared with its own final blocks |
| Result votes or an epoch proof | The signed block hash, result root and validator set are compared with its own |
| A snapshot offer | Before downloading, it asks peers for their certificates of its own last heights. Peers that lack those heights count as agreeing after 2 s, and the backfill then makes the comparison |
| A peer's first message since its own start | It compares their certificates before it takes or serves votes, finality proofs or epoch proofs. A validator whose chain has advanced waits 300 ms, so that the returning one stops first |
| A gap below a block that it knows to be final | It takes no block or snapshot in the gap from a peer that has not shown the block at the gap's top, unless parent hashes link them to it. After a start, it exchanges no proofs with such a peer either. A shorter branch is so compared once it reaches that height |
| Nothing | Every 250 ms it compares one peer's certificate of the highest height that both hold |
