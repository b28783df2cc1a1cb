# C8: a lost order never ended after a key's renewal

## Found by

An independent tester (a model).

## How it showed

An order of the TypeScript SDK that was lost after the key's first expiry time stayed `sent`.

## Cause

Validators end a login at the expiry that it was made with. The drop prover kept its links, and got empty statements on
them for ever.

## Fix

A refused or ended login closes the prover's link, as it does a leader link, and the next attempt logs in again.

## Test

The test "C8" of `sdk/typescript/test/sdk-state.test.js` failed with release 0.4.0 and passes. The tester's case passes.

## Cost

None.
