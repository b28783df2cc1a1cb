# B30: a stopped validator's bridge locked again after a recovery

**Found by** an independent tester (a model). The operators covered a deficit and recovered while one validator was down. Its bridge locked again.

**Cause.** The deficit was computed only at an answer of the validator, and its expired timer outlived the recovery.

**Fix.** The deficit is computed for each state of the contract, and a new generation restarts the timers.

**Tests.** `DeficitTrackerTest.WithoutANewViewATransferEndsADeficitAndADepositDoesNot`; `PolicyTest.ARecoveryRestartsTheTimers`.
