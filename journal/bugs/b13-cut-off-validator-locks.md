# B13: a validator that is cut off locks an honest chain's contract

**Found by** the bridge's author (a model).

**Cause.** A checkpoint that a validator lacks looks the same whether the validator lags or a thief has stalled it. So `lockStakeBps` of stake that is cut off for a quarter of the dispute period,
or catching up for half of it, locks the contract until a recovery. No money is lost.

**Fix.** Only a validator that executes new blocks locks on what it lacks. Any other [holds](../decisions/bridge-holds.md), which ends by itself.

**Tests.** `bridge_theft.test.js`, "and absent validators only delay a withdrawal", and `PolicyTest.AnHonestValidatorThatIsCutOffNeverLocksAndStopsHoldingOnceItHasCaughtUp`.
