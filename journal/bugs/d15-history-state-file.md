# D15: a failed history erased its state file

## Found by

An independent tester (a model).

## How it showed

`history --prove-complete` failed against a checkpoint observer, and left a state file without entries.

## Cause

A first proof starts from an empty statement, which the command saved even after a failure.

## Fix

A proof works on a copy, which replaces the statement only on success. A failed run does not write an existing state
file. A long run without a proof still saves its progress every 5 s.

## Test

The test "D15" of `tests/command-files.test.js` failed with release 0.4.0 and passes. The tester's case passes.
`StatementTest.AFailedProofOfCompletenessKeepsTheStatement` covers the library.

## Cost

An interrupted proof starts again.
