# D16: a restart forgot `conflicting_ids`

**Found by** an independent tester (a model). The next request had rewritten the queue without the deposit.

**Cause.** Conflicts were kept only in memory.

**Fix.** The stored queue keeps conflicting deposits, and the first look at the state after a restart finds the conflicts
again.

**Tests and runs.** `StoredData.DepositConflictSurvivesARestart`. It fails with the fix taken out. The tester's script
passes.

**Cost.** Each restart logs the conflicts again.
