# D22: a validator with a stuck sync reported that it voted

**Found by** an independent tester (a model). Health was 200, so stopping another validator halted the chain.

**Cause.** `is_voting` meant that it may sign, but no vote leaves before the safety record is synced.

**Fix.** It is false while a write has been outstanding for 3 s.

**Tests and runs.** `Recovery.ValidatorWithAStuckSyncReportsThatItDoesNotVote`. It fails with the fix taken out. The tester's
script passes.

**Cost.** None.
