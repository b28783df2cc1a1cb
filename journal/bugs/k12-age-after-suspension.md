# K12: ages across a suspension or a restart in a halt

## Found by

The simulator, and a model that read the documentation.

## How it showed

Ages were too low after a host was suspended. After a reboot in a halt, a node's age is an estimate that can be wrong
by any amount.

## Cause

The monotonic clock stops during a suspension. After a restart, only wall clocks date the last block.

## Fix

Both SDKs add the time by which the wall clock has gained on the monotonic one since their last age sample.

Nodes read `CLOCK_BOOTTIME`, which runs during a suspension. A hypervisor that stops every clock of a guest leaves it nothing to read.

The first attempt called every restart in a halt unfixable. That was too wide, since two sources need no wall clock:

- `CLOCK_BOOTTIME` outlasts a process. A node saves its last bound with the kernel's boot id twice a second, and the next process of that boot reads it.
- A validator's probes carry the age that it has measured itself. A restarted one takes the lowest age that more than a third of stake supports, or without that the highest. Ages are not relayed, because each hop would add a round trip.

Both only raise the estimate, which stays marked. Unmarking it was rejected: a node that was down for an hour has a true bound of an hour for a block that is a second old, and observers keep the highest unmarked age that they hear.
Reporting only a lower bound, the uptime, was rejected too: it is true, but a reader who ignores the mark would take an old block for a fresh one even when all clocks are right.

What remains is a host that reboots and reaches no honest node with a bound. No fix of that is possible. Take two runs in which every host is powered off. In one they boot a second later. In the other they boot an hour later,
with every clock set back by an hour. Disks, clocks and messages are equal, so the reported ages are equal, and no finite age is an upper bound in all such runs.

Until release 0.6.0 the node gave a marked estimate then. It now reports the age as unknown: 10^12 ms, which exceeds every true age. A null was rejected, because typed readers and release 0.6.0 parse a number, and a missing
header reads as 0. The cost is that such a node no longer shows the estimate when its clock is right. `tuvalo status` and the pages say "an unknown time".

Seed 7022769 was not traced. It passes on every build that was tried for [K17](k17-halt-after-a-join.md).

## Test

`LaggingValidatorTest.TheAgeIncludesTheTimeForWhichTheHostWasSuspended` and "K12" of
`sdk/typescript/test/sdk-state.test.js` fail without the fix. `SystemClock.IncludesTheTimeForWhichTheHostWasSuspended` covers the nodes, by advancing
that clock; no real host was suspended. `BlockAgeLimit.ARestartWithinOneBootNeedsNoWallClock` and `BlockAge.ComesFromPeersAfterARebootInAHalt` cover the two sources.
`BlockAgeLimit.AfterARebootWithoutPeersTheAgeIsUnknown` covers the rest.

## Cost

A forward step of a client's wall clock overstates the age until the next sample.
