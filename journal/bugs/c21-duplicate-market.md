# C21: a genesis with one market twice passed every check

## Found by

An independent tester (a model).

## How it showed

`genesis assemble`, `--check` and `init` accepted it, and no validator started.

## Cause

Only the exchange compared the names, when it built the first state.

## Fix

Assembling or reading a genesis compares them.

## Test

The test "C21" of `tests/command-files.test.js` failed with release 0.4.0 and passes. The tester's case passes.

## Cost

None.
