# B43: `contract propose-recovery` proposed a retired key

**Found by** an independent tester (a model). A jailed firm proposed the set of epoch 1 in epoch 12, and a current firm submitted it.

**Cause.** Neither command checked that its validator was current, and `submit` did not compare the sets.

**Fix.** `deploy`, `propose-recovery` and `submit` need a validator that executes new blocks, and `submit` refuses a key that the present set lacks. `--allow-stale-set` remains for a chain that has halted.

**Tests.** `WatcherTest.ARecoveryTakesOnlyThePresentKeysOfALiveValidator`.
