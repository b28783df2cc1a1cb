# C26: devnet deposit repeated a refused request for 120 s

## Found by

An independent tester (a model).

## How it showed

A deposit above the limit hung, and then said that it might still be credited.

## Cause

The feeder treated status 400 as a failure that may pass.

## Fix

A 400 for deposits ends the wait with the validator's answer.

## Test

The test "C26" of `tests/command-files.test.js` failed with release 0.4.0 and passes.

## Cost

None.
