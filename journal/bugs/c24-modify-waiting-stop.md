# C24: order modify called an open stop not open

## Found by

An independent tester (a model).

## How it showed

The command printed "The order is not open" for a listed stop.

## Cause

The chain modifies only resting orders, and answers `unknown_order` for others.

## Fix

The command sees the trigger in its read, sends nothing, and names the reason.

## Test

The test "C24" of `tests/terminal-reports.test.js` failed with release 0.4.0 and passes.

## Cost

None.
