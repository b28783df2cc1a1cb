# K31: a faulty lane fails honest leaders' rounds (partly open)

## Found by

The project's own journal.

## How it showed

Of six kinds of faulty lane in the simulator, for 10 s each, only one that withholds witnesses failed honest rounds: 2 of about
190. Their promises are void.

## Cause

A leader proposes a batch before it knows that enough voters can get its witnesses. The lane is distrusted only after a proposal
has failed.

## Fix

From protocol version 3, a lane pushes its witnesses to the next two leaders too, and they propose nothing on trust. Most failed rounds of the test had
another cause, [F2](f2-abandoned-proposal-fails-later-rounds.md).

Open: leaders still trust a lane while link queues are reported, or while all lanes take over half of `lanes.max_direct_bytes_per_second`. A faulty lane then
fails one round, and is distrusted for a minute or more. These attempts to cover that were built and run in the simulator.

| A leader proposes only witnesses that it holds, or that a third of stake reports | Result |
|---|---|
| Always | All 10 rounds that the test still counts belong to validators that had been faulty before. But leaders must fetch witnesses, and with full links `OverloadOf` saved 13,570 orders where 36,000 are required, in 7 blocks for 38 |
| Unless the network is congested | `OverloadOf` with guards saved 35,509 orders where 36,000 are required. A faulty lane would still fail rounds under congestion |
| Always, with a push to the next leader | At twice the capacity, 33,571 and 34,462 orders saved without guards |
| Always. Under congestion no push and no fetch, and reports every 16 ms | 1 of 4 runs failed, with 31,805 saved |
| Unless congested, with a push to two leaders at any rate | 7 link tests failed, one of them for another reason, and a validator stored 256 bytes per order where 250 are allowed |

## Tests

`FaultyLanes.FailNoRoundOfAnHonestLeaderAtALowRate` and `WithheldLane.FailsOneProposalOnlyIfWitnessesGoToCheckersAlone`, whose predecessor required the failed proposal.
`FaultyLanes.KnownIssueK31*` and `WithheldLane.KnownIssueK31*` are the same scenarios without the push, and are expected to fail.

## Cost

Below that rate, up to two more copies of each witness are sent, matched and logged. Together with the fix of O1, the median finality rose by 0-6% at delays of 0 to 80 ms,
in one run each with four validators on a busy machine.
