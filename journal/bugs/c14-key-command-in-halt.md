# C14: key authorize exited with 1 and took effect

## Found by

An independent tester (a model).

## How it showed

During a halt the command sent its action, timed out with exit code 1, and the action executed later.

## Cause

The key commands had their own path to the chain, without the stall check and exit code 3.

## Fix

They use the terminal's session.

## Test

The test "C14" of `tests/terminal-reports.test.js` failed with release 0.4.0 and passes. The tester's case passes.

## Cost

Each reads the markets once. A refusal is worded as the trading commands word it.
