# V70: a validator on an empty disk acknowledged the next key, and the chain halted for good

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** One of four validators left, and another lost its disk just before the next set was fixed. It downloaded a snapshot and acknowledged the next epoch's key before it had a safety record. It then held a third of
the new set, so its restart inquiry could never reach a quorum.

**Cause.** A quorum's acknowledgement is the only proof that a pending set can vote, but storing a secret needs no safety record. Oracle reports already had that guard.

**Fix.** A member takes part in the dealing only with a synced record. Otherwise the old set carries on, and the member asks for the secret later.

**Test.** `sim.Epochs.ASetThatNeedsAValidatorWithoutASafetyRecordWaits`.
