# D2: history left with the old validator set

**Found by** an independent tester (a model). Four validators left before their successors had backfilled. No validator had
the earlier history, with the old nodes still running.

**Cause.** `update_peers` dropped a validator one epoch after it left, so nobody could ask it.

**Fix.** Former members stay on the sync mesh. They exchange statuses and follow the epoch proofs, so they also know later
members. Members dial them only while they lack history. A gap that no validator holds is fetched from `bootstrap_url`, which
restores a chain that has already lost its history if an observer has it. Making a departure wait for the backfill was
rejected: it needs a new record on the chain, and lets one slow newcomer hold up a departure.

**Tests and runs.** `StoredData.HistoryComesFromAValidatorThatLeftEpochsAgo`. It fails with the fix taken out.
`tests/node_endpoints.test.js` restores a height from an observer. The tester's script passes.

**Cost.** A former member's TLS key can use the sync port, for public data only and in rotation with the members. A former
member must run this release, and keep its disk until `tuvalo status` exits with 0.
