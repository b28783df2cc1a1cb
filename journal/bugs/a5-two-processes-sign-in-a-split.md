# A5: two processes with one key both sign in a split network

**Found by** the author of [the guard](../decisions/one-process-per-key.md), by reasoning. An independent tester (a model) reproduced it on a devnet. **Open.**

**How it shows.** The old process stays connected to under a third of stake, and a standby starts among the rest. Both vote, and conflicting signatures get the validator slashed. A replaced process also signs again if its
standby has stopped, and peers have restarted so that under a third of stake remembers the takeover.

**Cause.** No refusal reaches the old process, and it signs without a quorum of connections.

**Possible fix.** A process that has lacked a quorum of connections for longer than a takeover needs would stop signing until the restart rule has run again. That changes consensus in every halt, so it needs the simulator, whose processes state no id.

**Test.** `tests/failover.test.js`, "known issue A5", is expected to fail.
