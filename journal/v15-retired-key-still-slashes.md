# V15: a retired consensus key can still get its validator slashed

## Found by

An independent tester (a model).

## How it showed

After a rotation, two fresh votes under the old key for the old epoch slashed the validator. The documents said that the exposure
ends with the rotation.

## Cause

Evidence is checked against the key of its own epoch, for the whole evidence window.

## Fix

No change of the rule is possible: a signature does not show when it was made, so refusing it would let any offender escape by
rotating. Limiting evidence to rounds that ran would not help, since a thief can name one. The documents were wrong. They give the
true exposure, and say to destroy the old key.

## Tests

`StakingTest.KeysAndAddressesChangeAtBoundariesWithoutCostingTheQuorum` already requires that the old key's evidence counts. The
tester's script was not rerun, as the behaviour is unchanged.

## Cost

None.
