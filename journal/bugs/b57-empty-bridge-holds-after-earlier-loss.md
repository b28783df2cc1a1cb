# B57: after B33's loss, each later empty bridge holds the contract (open)

**Found by** an independent tester (a model). All bridges had lost the first withdrawals, a recovery had followed, and the chain had evicted more. One bridge then lost its directory, and held all payments.

**Cause.** A bridge asks its peers only from leaf 0 or from its own count, which they lack. It skips to the chain's present evicted count, above this generation's checkpoints.

**Not fixed.** A peer should serve its skipped accumulator, which the chain's evicted tree verifies once it is extended by the peer's leaves. Until then, copy a peer's `skipped-withdrawals` and `later-withdrawals`.

**Test.** `WatcherTest.KnownIssueB57AnEmptyProcessFetchesWhatAPeerHasAfterItsSkippedLeaves`, which also opens such a copy.
