# B7: a bridge with an old and damaged file never became ready

**Found by** an independent tester (a model). After 8,640 withdrawals it restored the first 1,000 records with one bit changed. The bridge then neither signed nor locked.

**Cause.** The file ended before the evicted count, so the chain had no root to check it against, and each peer was blamed for the mismatch.

**Fix.** If a peer's withdrawals do not extend the file, the bridge fetches them from index 0, and replaces the file if they match the chain.

**Tests.** `WatcherTest.ADamagedFileThatEndsBeforeTheEvictedCountIsReplaced`.
