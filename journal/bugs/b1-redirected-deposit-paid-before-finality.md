# B1: stolen keys could take a deposit that was not final

**Found by** an independent tester (a model), on a devnet with a dispute period of 12 s and finality after 24 s. Three validators credited a pending deposit of 500,000 USD to another account, which withdrew it.
The bridges signed that checkpoint and paid it, and locked only afterwards. Ethereum's finality takes about 770 to 1,150 s, against the default period of 900 s.

**Cause.** A conflict was judged only once final, and the sums agreed meanwhile, because the deposit counted as credited.

**Fix.** A conflicting deposit that is not final counts as still owed. That is a deficit, which stops checkpoints at once and locks after a quarter of the period. Locking at once was rejected: the block may be an orphan of a lagging node. In the same run the thief now gets nothing.

**Tests.** `WatcherTest.AConflictThatIsNotFinalIsADeficit`.
