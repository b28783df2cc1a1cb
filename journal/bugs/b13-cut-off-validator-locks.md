# B13: a validator that is cut off locks an honest chain's contract

**Found by** the bridge's author (a model). **Open.**

**Cause.** A checkpoint that a validator lacks looks the same whether the validator lags or a thief has stalled it. So `lockStakeBps` of stake that is cut off for a quarter of the dispute period,
or catching up for half of it, locks the contract until a recovery. No money is lost.

**Options.** Asking the other bridges whether the checkpoint is genuine would clear most false alarms, but a thief who holds their keys probably holds their hosts too. The docs tell operators to stop
the bridge while its validator resynchronizes.

**Test.** `PolicyTest.KnownIssueB13AnHonestValidatorThatIsCutOffLocks` is expected to fail.
