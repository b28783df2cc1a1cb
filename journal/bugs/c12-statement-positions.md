# C12: readStatement missed an omitted fill

## Found by

An independent tester (a model).

## How it showed

An observer omitted an epoch's last fill in a market without fees. `tuvalo history` failed, and `readStatement` returned
the rest.

## Cause

It checked the running balance, but not the running position.

## Fix

It checks both.

## Test

The test "C12" of `sdk/typescript/test/sdk-statement.test.js` failed with release 0.4.0 and passes. The tester's case
passes.

## Cost

None.
