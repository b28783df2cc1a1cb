# K12 (partly open): ages across a suspension or a restart in a halt

## Found by

The simulator, and a model that read the documentation.

## How it showed

Ages were too low after a host was suspended. After a restart in a halt, a node's age is an estimate that can be wrong
by any amount.

## Cause

The monotonic clock stops during a suspension. After a restart, only wall clocks date the last block.

## Fix

Both SDKs add the time by which the wall clock has gained on the monotonic one since their last age sample.

Nodes are unchanged. A restarted node has no evidence but the wall clocks, so no bound exists; it marks the age as
estimated and never says `live`. A suspended node still understates its age until it hears of a new block. Seed 7022769
was not traced.

## Test

`LaggingValidatorTest.TheAgeIncludesTheTimeForWhichTheHostWasSuspended` and "K12" of
`sdk/typescript/test/sdk-state.test.js` fail without the fix. `BlockAgeLimit.KnownIssueK12AnEstimateFollowsAWrongClock`
is expected to fail.

## Cost

A forward step of a client's wall clock overstates the age until the next sample.
