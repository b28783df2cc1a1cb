# B56: a bridge without its EVM node denied a payment

**Found by** an independent tester (a model). A bridge whose provider was down reported a paid withdrawal as `waiting_for_checkpoint`.

**Cause.** B42's fix checked only the validator's age.

**Fix.** With the problem `evm_head`, every state but `paid` is answered with 503. Until that problem starts, after a quarter of the dispute period and at least 30 s, the answer is that of `evm_block`.

**Test.** `WatcherTest.AProcessWithAnOldEvmHeadReportsOnlyAPaidWithdrawal`.
