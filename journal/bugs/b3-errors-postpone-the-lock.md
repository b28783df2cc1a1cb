# B3: a thief or an occasional error could postpone a lock past the payment

**Found by** an independent tester (a model), by reading. On a devnet whose EVM node failed briefly each 4 s, a false deposit then caused no lock in a whole dispute period of 24 s.

**Cause.** One failed request to the validator restarted every timer, and one to the EVM node restarted that of a deficit. So one error each 225 s prevented the lock forever. Also, a thief could submit a checkpoint
first, and make it genuine by a false deposit just before its timer ended. With validators that are catching up, the two timers added up to the whole dispute period.

**Fix.** An error pauses a timer. A deficit always locks after a quarter of the period, since a validator's lag cannot cause one. Passing the first timer's value on to the second was rejected: a lagging validator and a brief lag of the EVM node would then lock.

**Tests.** `PolicyTest.IntermittentErrorsOfEitherNodeOnlyPauseATimer` and `PolicyTest.ACheckpointThatAFalseDepositMakesGenuineLocksWithinItsDisputePeriod`.
