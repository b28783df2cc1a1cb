# Noticing a failed leader sooner

**Problem.** On 17 hosts, 22 kills and pauses of the leader left block gaps of 72-151 ms, eight of them over the limit of
120 ([leader-failure.md](leader-failure.md) had met it on a virtual clock). A leader that fails just before proposing costs
50 ms, plus the timeout of 48 ms and two round trips, plus a sync and a message delay, which leaves nothing for noise.

Unless a line says otherwise, figures are from `scripts/measure-leader-faults` on an idle 32-vCPU machine: 21 validators,
3,000 orders/s, the `standard` proof, 21 faults per kind. With no fault, the longest gap of a second is 53-57 ms there.

## Changes

| Change | Its own gain |
|---|---|
| A closed connection is silence at once, and a message of any module is a sign of life | Kills, median gap: 61 ms. A pause, which the old code could not tell from a kill, gave 93 |
| The proposal timeout (28-48 ms) and the silence timeout (34-48 ms) stay a quarter above the longest recent delay. A stall of the validator's own extends only the part of the round in which the proposal was due | Virtual clock: the bound on the gap falls from 120 to 90 ms, and from 75 to 60 before the round. Pauses, median gap: 93 to 81 ms, together with the next two rows |
| Voters fetch a silent validator's batches at once | Kills, longest gap: 92 to 62 ms, together with the next row |
| A proposal that has arrived gets its usual time to be certified before a suspicion ends its round | Virtual clock: 99 to at most 56 ms |
| Voters fetch after 10 ms if the batch's validator has sent nothing for half of the silence timeout | Pauses: median 81 to 64 ms, longest 108 to 97, and 84 to 70 before the round. Other changes to the lanes came in between |
| One timeout ends a round whose quorum needs every validator that is not silent | Virtual clock: at most 90 ms, where the certification timeout alone is 150 |
| A block's batches are fetched from its proposer unless that is silent, and a fetch from a silent one restarts with the next | See the fourth failure |

**Why the longest delay, and not a mean and a deviation.** Stalls are rare and have a long tail. A new sample exceeds the
longest of the last n with probability 1/(n+1) whatever the distribution, and the limit is 1 round in 1,000, so the window
holds 500 to 1,000 rounds and a quarter is added. The window is shared by all leaders, because one leader alone would need
21 times as long to fill it. The cost: one noisy or malicious leader holds the timeout at 48 ms for everyone, which is the
old behaviour. A step from quiet to noisy hosts can time out a few rounds before the timeout has grown.

## Result

| Fault | Gap in ms: least / median / longest | Longest before the round | Worst 2 s p99 pre-confirmation (8.5 ms with no fault) |
|---|---|---|---|
| Killed | 53 / 55 / 67 | 56 | 9 |
| Paused | 54 / 66 / 87 | 68 | 23 |
| Cut off, three runs | 54 / 62-71 / 94 | 72 | 11, 13, 28 |
| Slow processor | 60 / 71 / 102 | 72 | 126 |
| Slow link, never silent | 60 / 90 / 107 | 99 | 129 |

With no fault, none of 2,400 rounds timed out or was skipped. With 6 consecutive leaders killed or paused, every second had
at least 20 blocks. One such run had a gap of 321 ms outside the 8 s of the pause, probably when the six resumed together.
[degraded-committee.md](degraded-committee.md) has its causes.

## What failed

1. Closed connections made one case worse. A leader killed just after proposing was suspected before its block had a QC.
   Validators that had timed out may not send a commit vote, so the block became final only with its child: 99 ms.
2. I expected the timeouts to be the main cost of a pause, but shortening them moved the longest gap only from 112 to
   108 ms. The longest gaps were of validators paused *after* their round. Any validator, leader or not, that stops between
   sending a batch to the next leaders and sending it to the rest made all voters wait the 40 ms before a fetch.
3. Shorter timeouts made a single validator's early timeout more likely. With 6 of 21 down, the other 14 then waited 150 ms
   for a QC that could not come: one gap of 178 ms. That cause is inferred from the gap's length.
4. One of 21 cut-off leaders left a gap of 376 ms, which matches a fetch that succeeds on its fourth attempt. Reading the
   code showed two ways to get there: a suspected proposer was not asked before the third attempt, and a request kept a dead
   proposer as its holder. With both fixed, 63 further faults gave at most 94 ms. The gap was never reproduced, so the cause
   is not proven.
5. A slowed validator that still answers keeps its traders until the 200 ms confirmation timeout, and they are more than 1%
   of the load. Blocks are within their limit, but the worst 2 s have 7 to 15 times the fault-free p99. Moving on latency
   alone was not built: under a general overload every client would move and log in again.

Not built: a timeout on one validator's own suspicion saves a message delay, but one slow link would cost its vote. The sync
before a timeout is required by the safety rules, and there is only one on that path.

## Packets and processor time

Heartbeats and probes now leave in the packets of votes, and four validators instead of six send frequent ones. With 21
validators at 10 orders/s on a busy machine, three alternate runs: 46,800-50,400 packets/s before and 39,400-41,000 after;
5.3-5.7 cores before and 5.0-5.2 after. The old binary also lacked four changes to verification, which is idle at that rate.
At 3,000 orders/s heartbeats already shared the packets of batches: 98,100 to 94,300 packets/s, one run each.

Consensus also no longer arms a 5 ms timer beside the core loop's tick, and the lanes' view is not rebuilt after a message
that changes nothing. I had guessed that this bookkeeping was large. `perf` put all of it at 3.5% of a validator's time, against
37% in the kernel and 23% in signatures, and the gain was not measured alone. No signature was verified twice. About 48 per
round remain: quorums of votes, commit votes and result votes, and the late votes that count as participation.

**Six consecutive leaders at once.** When 6 of 21 validators fell silent without closing their connections, the swarm (1 ms links,
virtual time) showed gaps of 110-163 ms, depending on the moment. Only two leaders are watched, so detection took three timeouts in a row.
Watching eight all the time would about double the frequent heartbeats. Instead the watch widens when two leaders are 20 ms overdue.

| Trigger | Gaps |
|---|---|
| Three overdue | 110-166 ms. It never fired: before its proposal the current leader is also the first upcoming one |
| Two overdue at one tick | 81-151 ms |
| Two overdue within 30 ms, with a timer at the overdue time and the watch widened in the same tick | 74-120 ms |

The rest is the 45 ms before the slot, 20 + 34 ms of detection, and six rounds of timeouts.

## Details as of release 0.6.0

| A peer is suspected when | Threshold |
|---|---|
| It is silent | At once if its connection closes. Otherwise 34-48 ms without any message for the current and the next two leaders, and 150 ms for others, plus a round trip. When the round of a leader that has just fallen silent ends, every validator sends a message, and the short timeout applies once to all |
| It lags | More than 3 blocks behind, or its execution is more than 30 behind that of a third of stake |
| It is distant | Its round trip exceeds twice the quorum's by 40 ms |
| It is starved | Its mean round trip of the last second, which includes its stalls, exceeds that of two thirds of stake by half plus 6 ms. It stays so until the excess is half of that |
| Its last turn failed | For about 2 turns, doubling up to 64 |

A validator signs a timeout, and repeats it every 200 ms until the round ends, at the first of these:

- A quorum suspects the leader, or the leader has said that it will not propose. One slow link therefore costs no vote.
  A proposal that has already arrived first gets the recent time to certify plus 12 ms.
- The proposal is 33-80 ms plus two round trips late, or has no QC after 150 ms plus three round trips and twice the recent
  time to certify. Both double with each timed-out round, up to 8 times, and reset on the next QC. While more than a third of stake
  reports that its batches queue, twice that wait is added, 1 s at most.
- Another validator has timed out, and no quorum is left to vote. Validators that have timed out, are silent or are too far
  behind do not count.

Within their ranges, the two short timeouts stay a quarter above the longest such delay of the last 25 to 50 s, so they are
short on quiet hosts and grow on noisy ones. Heartbeats and round-trip probes share the packets of votes. Only the current
and the next three leaders send more, one every 8 ms.

When two watched leaders have been quiet for 20 ms, the next six are watched too, and send such heartbeats for 60 ms. Six
consecutive leaders that lose power together are therefore detected in little more than one timeout.
