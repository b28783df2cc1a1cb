# C10: a TypeScript trader with a valid key closed

## Found by

An independent tester (a model).

## How it showed

With one validator cut off, a change of the key's lifetime closed the trader as not authorized.

## Cause

The logout that follows such a change counted as one refusal, and the cut-off validator's answer as another.

## Fix

Only the reply to a new login counts, and only from a validator that is live and not below the verified height.

## Test

The test "C10" of `sdk/typescript/test/sdk-state.test.js` failed with release 0.4.0 and passes. The tester's case
passes.

## Cost

During a halt, a wrong key ends `connect` with a timeout that names the refusal, instead of at once.
