# D27: a validator whose batch log was stuck reported that it voted

**Found by** an independent tester (a model). With a stuck sync of `bodies/`, `is_voting` stayed true, and stopping another validator halted the chain.

**Cause.** Two syncs precede a vote, and [D22](d22-stuck-safety-sync.md)'s fix covered only the safety record's.

**Fix.** `is_voting` is also false while a write or sync of the batch log has been outstanding for 3 s.

**Test.** `LedgerTest.StuckSyncOfTheBatchLogIsReported`.

**Cost.** None.
