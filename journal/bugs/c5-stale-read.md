# C5: a read went back before a reported height

## Found by

An independent tester (a model).

## How it showed

After a failover, TypeScript's `readAccount` lacked an order that the SDK had reported as saved.

## Cause

`readSnapshot` took any snapshot. The C++ reader had a minimum height, but it ignored `resume_after` and earlier reads,
and both took a lagging validator's `unknown_account` as final.

## Fix

In both SDKs a read is repeated until it is at or above the verified head, the resumed height and the previous read. A
failure counts only from a validator at that height. A snapshot's height is unproven, so one that is over 40 blocks
above the head does not raise the minimum: a faulty validator could otherwise block every later read.

## Test

The test "C5" of `sdk/typescript/test/sdk-state.test.js` failed with release 0.4.0 and passes. The tester's case passes.
C++: `LaggingValidatorTest.NoReadIsOlderThan*`, which fail on the old client.

## Cost

A read waits for a lagging validator, and fails with both heights if no reachable validator has the state.
