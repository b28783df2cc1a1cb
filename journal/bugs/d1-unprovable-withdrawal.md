# D1: a debited withdrawal had no proof

**Found by** an independent tester (a model). One validator was down while another caught up for over 10 s. `withdrawal
prove` then failed at every node, for good.

**Cause.** A validator that catches up votes but signs no results, so no result had a quorum. The command searched only 200
blocks for one.

**Fix.** It searches until the timeout, in pages, and verifies only the first certificate with a quorum of stake. The
verifier never had a limit, so the withdrawals that release 0.4.0 debited are provable too.

**Tests and runs.** `WithdrawalProof.ReachesAQuorumHoweverManyResultsLackOne`. It fails with the fix taken out. Both of the
tester's scripts pass. One of them twice failed in its set-up on a busy machine, before any withdrawal, while it waited for
bodies to be pruned.

**Cost.** A proof has one header for each height up to the quorum.

**The script's set-up on a busy machine.** It sends 22,500 orders in 15 s, and waits until bodies are pruned at 4 MiB. On starved cores the chain refuses or drops most of them. In one run 7,321 were finalized
and the bodies took 3.6 MB, so nothing was due for pruning.
