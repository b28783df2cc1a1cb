# C1: deliveredHeight ran ahead of the emitted updates

## Found by

An independent tester (a model).

## How it showed

A program stored `getStatus().deliveredHeight` in its `update` listener, was killed, and resumed with 1 of 10 fills.

## Cause

The tracker handled a whole page of fetched updates at once, and the listeners ran later, in microtasks.

## Fix

The trader keeps the updates that it has not emitted, and reports the height below the first of them. The C++ SDK
advances its height one update at a time, so it lacks the mistake. A listener that awaits must store `update.height`,
which the documentation says.

## Test

The test "C1" of `sdk/typescript/test/sdk-state.test.js` failed with release 0.4.0 and passes. The tester's case passes.

## Cost

None.
