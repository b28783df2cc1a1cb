# C33: an overstated age extended orders' expiries

## Found by

An independent tester (a model).

## How it showed

Two validators that heard no quorum directly gave ages of 10 s for new blocks. Orders signed then traded after a halt of
4 s.

## Cause

Both SDKs added that upper bound to the block's time to estimate the present.

## Fix

They add at most the time since a validator last showed a lower height. A client's very first result has no such bound.

## Test

`LaggingValidatorTest.AnOverstatedAgeDoesNotExtendAnExpiry` and "C33" of
`sdk/typescript/test/sdk-protocol.test.js`. Both fail without the fix.

## Cost

An order that is signed from an old result just after a move can expire early.
