# V15: a retired consensus key can still get its validator slashed (open)

## Found by

An independent tester (a model).

## How it showed

After a rotation, two fresh votes under the old key for the old epoch slashed the validator. The documents said that the exposure
ends with the rotation.

## Cause

Evidence is checked against the key of its own epoch, for the whole evidence window.

## Why no fix is possible

Take two runs. In the first, a validator signs two votes in an epoch's last round and rotates its key at that boundary. In the second it is honest,
and a thief signs the same votes afterwards. Signatures are deterministic, so the evidence, the blocks and the state are equal byte for byte. Any
rule therefore slashes in both runs or in neither. With neither, every validator could break promises before each boundary at no cost.

Narrower rules fail for the same reason. A thief can name a round that ran and the block that won it, and an offender that declares what it has
signed declares one of its two votes. Only keys that evolve and have no backup would separate the runs, and a validator could then not return from
a lost disk.

The documents give the true exposure, and the node deletes its own copy of a retired key ([V17](v17-consensus-rotation-steps-halt.md)).

## Tests

`StakingTest.KnownIssueV15ARetiredKeyCanStillGetItsValidatorSlashed` checks that the bytes are equal, and is expected to fail.
`KeysAndAddressesChangeAtBoundariesWithoutCostingTheQuorum` requires the slashing of the first run.
