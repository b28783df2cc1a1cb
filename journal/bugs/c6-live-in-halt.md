# C6: TypeScript said live through a halt

## Found by

An independent tester (a model).

## How it showed

The trader moved to a validator that was stalled below its own height, and reported `live` for 18 s.

## Cause

`addStatus` ignored a status of any other height, so the head never aged.

## Fix

A status of a lower height also evaluates the head's age. A trader that has left a validator for lack of results is
stalled until it verifies a higher one.

## Test

The test "C6" of `sdk/typescript/test/sdk-state.test.js` failed with release 0.4.0 and passes. The tester's case passes.

## Cost

None.
