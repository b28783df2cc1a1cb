# D14: output options overwrote key files

## Found by

An independent tester (a model).

## How it showed

`descriptor --output`, `replay --fills`, `load --report` and `load --history` destroyed a key file that they were given.

## Cause

They truncated or replaced whatever was there. So did `bench`.

## Fix

Each refuses an existing file unless it is empty or an earlier output of the same kind, so a script that reuses a path
still works. The other commands' outputs were checked: they create new files only.

## Test

The test "D14" of `tests/command-files.test.js` failed with release 0.4.0 and passes. The tester's case passes.

## Cost

None.
