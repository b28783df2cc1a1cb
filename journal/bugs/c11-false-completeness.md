# C11: a statement with withheld entries was proven complete

## Found by

An independent tester (a model).

## How it showed

An observer overstated its first height, and `history --from-epoch 2 --prove-complete` proved an empty statement.

## Cause

The proof started at that unproven height.

## Fix

It starts after the certified result that announced the epoch, as TypeScript's does.

## Test

`StatementTest.AnOverstatedFirstHeightDoesNotShortenTheProofOfCompleteness`. The tester's case passes.

## Cost

An observer whose checkpoint lies in the few blocks between an announcement and its epoch can prove only the next epoch.
A state file that 0.4.0 marked as proven cannot be told from a true one.
