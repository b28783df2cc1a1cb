# C7: the SDKs understated a block's age

## Found by

An independent tester (a model).

## How it showed

With a lagging validator or a slow link, both SDKs and the gateway reported ages near 0 for blocks that were seconds
old.

## Cause

A result was dated by its arrival, and a status by its arrival minus its age. A client that got updates sent no probe.

## Fix

A link matches each status to its request. The request's time minus the validator's upper bound is an instant before the
block became final. Later blocks are dated from that sample by block time, less 5%, which is how much faster block time
may run. A client that gets updates takes a new sample each second. The stall decision and expiries keep the age without
transit, so that a busy client does not leave good validators.

Between two samples the bound rests on block time. A forward step of block time, or a leader's fast timestamp, can lower
it by that amount, though never below the time since arrival. Probing after every update would close that, at one
request per block and client.

## Test

The test "C7" of `sdk/typescript/test/sdk-state.test.js` failed with release 0.4.0 and passes. The tester's case passes.
C++: `LaggingValidatorTest.TheAgeOfAPushedResultIncludesItsTimeInTransit`, which fails on the old client.

## Cost

One status request per second for a busy client, or per 15 s with shared activity. The reported age is higher by the
validator's own margin and one way of the link.
