# K31: a faulty lane fails honest leaders' rounds (open)

## Found by

The project's own journal.

## How it showed

Of six kinds of faulty lane in the simulator, for 10 s each, only one that withholds witnesses failed honest rounds: 2 of about
190. Their promises are void.

## Cause

A leader proposes a batch before it knows that enough voters can get its witnesses. The lane is distrusted only after a proposal
has failed.

## Fix

None. Two attempts were built and run in the simulator.

| A leader proposes only witnesses that it holds, or that a third of stake reports | Result |
|---|---|
| Always | All 10 rounds that the test still counts belong to validators that had been faulty before. But leaders must fetch witnesses, and with full links `OverloadOf` saved 13,570 orders where 36,000 are required, in 7 blocks for 38 |
| Unless the network is congested | `OverloadOf` with guards saved 35,509 orders where 36,000 are required. A faulty lane would still fail rounds under congestion |

The second is the one to continue. The test must then stop counting a leader that has just been faulty, and `WithheldLane.FailsOneProposal`
must be replaced, because it requires the failed proposal.

## Tests

`Overload.KnownIssueK31AFaultyLaneFailsTheRoundsOfHonestLeaders` is expected to fail.

## Cost

None.
