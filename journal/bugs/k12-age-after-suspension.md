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

Nodes read `CLOCK_BOOTTIME`, which runs during a suspension. A hypervisor that stops every clock of a guest leaves it nothing to read.

After a restart in a halt, no fix is possible. Take two runs in which every validator is stopped. In one they start a second later. In the other they start an hour later,
with every clock set back by an hour. Disks, clocks and messages are equal, so the reported ages are equal, and no finite age is an upper bound in all such runs. The node
therefore marks the age as estimated and never says `live`. The simulator allows such an age to be low by only 1.5 s plus the run's clock error ([T4](t4-simulator-exceptions.md)).

Seed 7022769 was not traced. It passes on every build that was tried for [K17](k17-halt-after-a-join.md).

## Test

`LaggingValidatorTest.TheAgeIncludesTheTimeForWhichTheHostWasSuspended` and "K12" of
`sdk/typescript/test/sdk-state.test.js` fail without the fix. `SystemClock.IncludesTheTimeForWhichTheHostWasSuspended` covers the nodes, by advancing
that clock; no real host was suspended. `BlockAgeLimit.KnownIssueK12AnEstimateFollowsAWrongClock`
is expected to fail.

## Cost

A forward step of a client's wall clock overstates the age until the next sample.
