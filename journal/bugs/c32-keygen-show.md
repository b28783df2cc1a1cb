# C32: keygen --show failed without the offline key

## Found by

An independent tester (a model).

## How it showed

It printed two keys and exited with 1 on a validator whose `staking.key` was offline.

## Cause

It read every kind of key.

## Fix

It leaves out an absent staking key, unless `--only` names it.

## Test

"C32" of `tests/command-files.test.js` failed with release 0.4.0.

## Cost

None.
