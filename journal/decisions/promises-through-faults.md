# Promises through faults

**Problem.** On 21 hosts at 150,000 orders/s, killing each validator once gave a pre-confirmation p99 of 117 and of 84 ms in the worst 2 s of two runs. The target is 15, and `peak_model` shows 2.8.

## Where the time went

Temporary log lines recorded each client's requests, declines, schedules and moves, and each leader's reservations and unsent promises. Unless a line says otherwise, figures are from
`scripts/measure-leader-faults` on 8 vCPUs of a busy 32-vCPU machine, with proof `none`, 64 direct clients and data on tmpfs. Latencies are in ms.

| Fault | Validators, orders/s | p99 of the worst 2 s | Longest wait at a fault, median / most |
|---|---|---|---|
| None | 10, 15,000, on disk | 6.7 | |
| Kill and restart, each in turn | 10, 15,000, on disk | 6.5 | 9 / 13 |
| Pause, each in turn | 7, 50,000, on disk | 13 | 15 / 21 |
| Slow processor, each in turn | 13, 8,000 | 128 | 34 / infinite: 3 orders were dropped |
| 4 consecutive leaders killed | 13, 8,000 | 8.1 | 20 |
| 4 consecutive leaders paused | 13, 8,000 | 6.9 and 12 | 25 to 61, and 119 when they resumed |
| 4 consecutive leaders slowed | 13, 8,000 | 79 | 106 |

Orders that waited over 25 ms, as count / mean wait / longest wait:

| Cause | One slow validator | 4 slowed | 4 paused |
|---|---|---|---|
| The leader had signed, and held its promise | 1 / 88 / 88 | 1,790 / 50 / 106 | 67 / 40 / 76 |
| The client's schedule was stale, so two or more leaders declined | 334 / 78 / 197 | 177 / 53 / 102 | 18 / 25 / 25 |
| No leader that was asked answered | 0 | 378 / 38 / 61 | 0 |
| The client had gone light after 100 ms without an answer | 20 / 83 / 196 | 0 | 0 |

**Held promises.** A leader may send a promise only once it knows the blocks up to four below its own ([K1](../bugs/k1-stream-wait.md)). It counted each earlier round as a block, unless that round's leader had been silent
for a second. A starved validator is never that silent, though its turns are skipped. The hosts had two to four such validators, nearly adjacent. Their block logs show three or four skipped rounds close together
in each of the four worst seconds, while blocks went on every 50 ms. `peak_model` has no starved host. A held promise is also discarded if its order reaches a block meanwhile, and the client then waits for the outcome.

**Stale schedules.** A starved validator answers probes, so it keeps its clients. But its view of consensus is 200 ms old, and it sends that as the schedule. Its clients asked leaders whose turns had passed.

**Wrong guesses.** A move to another validator, its logins and its resent orders delayed no promise measurably, and neither did a restarted validator. One run of kills at 50,000 orders/s refused 8%, after rounds of 340 ms
before any kill. It shared its disk with compilers, and was not traced further.

## Changes

| Change | Other options |
|---|---|
| **Skipped rounds.** A leader counts one of the rounds that a quorum will skip, whatever the reason. If two of them get a block after all, it does not propose, as before | Counting its own suspicions too would help at a fault's onset, but they are more often wrong. The open round keeps the stricter rule, because priority depends on it |
| **Fourth leader.** If no promise follows the hedge within another hedge delay, a client asks a fourth | Widening the hedge for as long as one order is unanswered would add two thirds to the requests whenever leaders ignore an order. A fifth leader must hold its promise |
| **Schedule source.** After two leaders decline with no promise between, a client subscribes to the second one's schedule | A schedule in each decline would let one faulty leader misdirect its clients in every turn. A move to another validator resends orders, and epoch changes would cause needless ones |
| **Complete hedges.** A hedge is at most one message of 512 orders, and the C++ SDK took the rest for sent. It now sends the next message once that one has answers | Sending all at once would add to the queue that usually causes the hedge. The TypeScript SDK had no such fault |

The p99 of the worst 2 s, in three alternating runs each. Each row includes those above. The first two columns ran beside simulator tests of lower priority, and are noisy.

| Build | 4 of 13 slowed | Then 4 of 13 paused | 3 of 10 paused | Each of 10 slowed in turn |
|---|---|---|---|---|
| Before | 74, 88, infinite | 72, 66, 103 | | |
| Skipped rounds, with the changes of [K40](../bugs/k40-gap-after-a-power-loss.md) | 22, 38, 9.3 | 8.6, 7.0, 9.2 | 6.5, 41, 5.8 | |
| Fourth leader | 214, 41, 39 | 34, 28, 16 | 3.8, 5.1, 6.8 | 9.7, 5.5, 8.8; longest waits 43, 132, 50 |
| Schedule source | 9.0, infinite, 26 | 8.6, 7.9, 25 | | 5.5, 6.3, 8.6; longest waits 80, 14, 11 |

The fourth leader's row is worse in the first two columns, where it cannot help. I found no cause. The third column ran alone to decide it. In `peak_model` with a power loss it took two seeds of 24 from a p99 of 19 and 15 to 7.
An infinite p99 had about 0.2% of its run refused. Six of the twelve runs with four slowed validators had 1 to 37 orders dropped, on builds with and without the changes.
Complete hedges were tested only in virtual time: with two silent leaders, 1,536 orders are pre-confirmed within 25 ms.

## On the hosts

Two runs of kills had the log lines, on different and noisier hosts, so they do not compare. The build before these changes had a p99 of 28 ms, and one without the last two had 47 and 0.003% refused. The bare round trip's p99 was 38 and 42 ms.
In both, four fifths of the waits over 25 ms had no decline and no held promise: the reply itself was late. In the traces that I read, the load host had stalled, or the busiest client was in a requote burst. That client's hedges were cut short, and
its orders then waited for their outcomes.

The spike in a load's first second was in two traces. One had that client's first burst, and the other two leaders that stalled together for 150 ms. I found no cause that is specific to a start.

## What is left

- When several consecutive leaders become slow at once, a quorum needs up to a second to agree on it. Rounds time out meanwhile, with gaps of 120-600 ms.
- Four consecutive leaders that fall silent in the first one's turn leave nobody to promise until they are suspected.
- A held promise is still discarded when its order reaches an earlier block.
