# K21: orders were refused below capacity (partly open)

## Found by

The project's own measurements, and the simulator.

## How it showed

On 24 other seeds, 24 of 600 runs of the link and cascade tests failed. Ten were the test with stalling hosts, and six the one with a pause
of all hosts, which had up to 3,442 orders refused at 0.4 of the capacity. The cascade passed on every seed. It was not run on real processes.

## Cause

Traces of each lane's queue and of the bytes by message type showed a short queue setting off traffic that prolonged it.

- After a pause, a leader carried 1,631 orders whose batches were on their way. No estimate showed a queue yet.
- Rounds timed out while their votes were queued.
- Clients took queued replies for a failure. They moved and sent their orders again, or had their validator forward them.

## Fix

After a stall of its own, a leader takes the links to be full for as long again. A round's timeout includes twice the wait that more than a
third of stake reports. Both SDKs lengthen their timeouts while pre-confirmations come late.

| Build | Failed runs with a pause | With stalling hosts |
|---|---|---|
| Before | 6 of 24 | 10 of 48 |
| The leader's wait | 0 of 10 | 7 of 26 |
| Also the round's timeout | 0 of 10 | 4 of 10 |
| The leader's wait and the clients' timeouts | | 6 of 26 |
| All three | | 3 of 26, one with refusals |

The rows are from different commits and seeds, and the last column is too small to prove a gain.

Tried without gain: later witness fetches for a vote, and deferring resent orders after more kinds of move.

Open: when only a hot lane has a queue, leaders see none and carry its orders. Believing one validator's report would let a faulty one delay
every leader, so that was not kept.

That rule, and a wait of up to 600 ms before carrying the orders of a void promise, each passed 20 of 20 runs with stalling hosts. So did the build without them,
so neither showed a gain. With the fixes of O1 and [F2](f2-abandoned-proposal-fails-later-rounds.md), that test failed 2 of 28 runs on seeds 7 to 20, one of them with refusals.

## Tests

`Overload.NoLeaderCarriesTheBacklogOfAPause`, `LeaderFailure.QueuedVotesCostNoRoundOnceTheQueueIsReported`,
`ConnectionMonitorTest.WaitsLongerOnlyWhilePreconfirmationsAreQueued` and its twin in `sdk-overload.test.js`.
`Overload.KnownIssueK21StallingHostsCauseRefusalsBelowTheCapacity` is expected to fail.

## Cost

While links have queues, a leader that sends heartbeats but no proposal costs up to 1 s more, and a client leaves a dead validator up to 200 ms later.

## With remote verifiers

Four validators with one verifier process each and the `standard` proof finalized 7,700 orders/s under overload, on six cores that compilers also used. At 60% of that, with requote bursts for 8 s, one run refused nothing.
The other refused 667 of 36,960 orders in its last second, after three seconds with block gaps of up to 195 ms. The cores' other load was not measured, so the capacity may have fallen.
