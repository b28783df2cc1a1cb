# C30: waitUntilFinal(Infinity) timed out at once

## Found by

An independent tester (a model).

## How it showed

It rejected with "still queued after Infinity ms".

## Cause

Node.js turns a timer above 2^31 - 1 ms into 1 ms.

## Fix

The timer is capped at that value, about 25 days.

## Test

"C30" of `sdk/typescript/test/sdk-state.test.js` failed with release 0.4.0.

## Cost

None.
