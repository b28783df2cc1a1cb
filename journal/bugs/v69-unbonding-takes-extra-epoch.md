# V69: unbonding took an epoch more than documented

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** With `unbonding_blocks` equal to two epochs, as by default, stake was released after three.

**Cause.** Stake was released only at an epoch's start, and an epoch is usually a few blocks shorter than `epoch_blocks`.

**Fix.** From version 5, due stake is also released at every twentieth height. Each block would visit every operator 20 times a second, for no gain to a wait of two hours.

**Test.** `StakingTest.UnbondedStakeIsReleasedWithoutWaitingForAnEpoch`.
