# C18: silent seeds kept both SDKs from connecting

## Found by

An independent tester (a model).

## How it showed

With the first 5 of 16 seeds paused, neither SDK connected within 10 s.

## Cause

TypeScript tried seeds and validators one at a time, and doubled the timeout after each. C++ used the slow hedging that
is meant for thousands of starting clients, with at most 5 attempts.

## Fix

TypeScript starts the next seed after 100 ms, and does the same with validators after two silent ones. A starting C++
client gives its first target 1 s, and then adds one every 250 ms. Clients with shared activity keep the slow schedule.

## Test

The test "C18" of `sdk/typescript/test/sdk-state.test.js` failed with release 0.4.0 and passes. The tester's case
passes. C++: `SilentSeeds.DelayTheFirstConnectionByLessThanFiveSeconds`, which fails on the old client.

## Cost

A few more handshakes when the first target is slow.
