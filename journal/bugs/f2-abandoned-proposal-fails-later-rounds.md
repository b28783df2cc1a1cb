# F2: one abandoned proposal failed two more rounds

## Found by

The simulator, in the work on [K31](k31-faulty-lane-fails-rounds.md).

## How it showed

After a proposal got no certificate, the leaders five and six rounds later did not propose. Their promises were void, and their next rounds were skipped.

## Cause

The fix of [K1](k1-stream-wait.md) keeps a leader from proposing if its promises relied on a block that was replaced. It took every scanned block for one that
was relied on, although those two leaders had sent no promise yet. The first also lowered its height bound before it withdrew the abandoned block's gaps.

## Fix

A leader withdraws the gaps first. A replacement limits its height only if it knew enough blocks to send a promise.

## Tests

`AbandonedProposalTest.FailsNoLaterLeadersRound` fails for those two rounds without the fix. It was not run on real processes.

## Cost

None.
