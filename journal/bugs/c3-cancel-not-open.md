# C3: order cancel called an open order not open

## Found by

An independent tester (a model).

## How it showed

With one validator cut off, some cancels exited with 1 and left the order in the book.

## Cause

The order's market was looked up in that validator's old state.

## Fix

The client [synchronizes](c2-stop-default.md) before any read.

## Test

`LaggingValidatorTest.SynchronizingPassesAValidatorThatIsCutOff` and the other `Synchronizing*` tests fail
on the old client, with a wait for its first status in place
of the new call. The tester's cases
pass.

## Cost

That of C2.
