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
