# Keeping slow hosts off the path

The set-up is that of [where-the-time-goes.md](where-the-time-goes.md), with bundles, at 150,000 orders/s unless stated. Times are in ms.

Hosts lose up to 5 of their 8 vCPUs to other tenants, and which hosts changes by the minute. So separate runs cannot rank two designs. An experimental build read its switches
from shared memory, and one run changed them on all hosts every 2 s in a shuffled order. Each variant got 200-280 blocks. Variants that cannot affect a block differed by up to 5 ms
in its mean time, so **smaller differences mean nothing**.

## Problem

With bundles, voters still waited 15 ms for batches after the proposal. A log of each batch's route showed that a relay had forwarded the last one in about three quarters of that
wait, and fetches made nearly all the rest. A relay that had lost over 2 vCPUs caused 63%. The planner chose the quietest lanes as relays, and a slow validator's lane is quiet because clients leave it.

## Changes

The health table already had a round-trip probe to each peer every 100 ms, of which it kept the minimum to leave stalls out. It now also keeps the mean, which has them in.

| Change | Its own gain |
|---|---|
| **A slow peer is the last choice as a relay.** Its mean is 25% and 1 ms above the median by stake | Proposal to batches held 14.7 to 4.9, and cutoff to result 61 to 51. On other hosts 13.1 to 6.6 and 66 to 57, and 18.6 to 19.6 blocks/s |
| **A starved validator is a suspected leader,** so its turns are skipped once a quorum agrees | At 300,000/s: cutoff to result 79 to 70, 18.1 to 19.4 blocks/s, and each second's finality p99 from 360 to 313. At 150,000/s: 57 to 57, and 240 to 215, which is within the noise |
| **A validator more than 3 blocks behind a quorum's execution disconnects its direct clients** | Finality p99 of 208, 242 and 184, against 461, 249 and 319 without it, in alternating runs. The first promise's p99 was 67, 53 and 29 against 62, 25 and 34, and followed the load hosts' stolen time |
| **A block's accounting yields the ingress lock,** and updates are matched against subscribed accounts only | No measurable gain in latency. The task that pushes a result held the lock for over 0.2 ms in about half of the blocks, against 84% on other hosts |
| A batch is full at 512 orders plus bundles, not 256 orders | Not measured alone. It restores a full batch's bytes from before bundles |

The experiment took a leader for starved at twice the median plus 2 ms. The rule that landed compares with the mean at two thirds of stake. With the median, two regions of 55% and 45% of stake would
each leave the other's leaders out of their clients' schedules, while no quorum skipped them. The comparison with a quorum also keeps the third rule from sending all clients to the quickest third of stake, which would
let the others fall behind until they stop voting.

**The third rule came from a failure.** On the fourth set of hosts, one validator's execution fell up to 2 s behind while the chain kept 20 blocks/s. It refused its clients' orders as `stalled` or `overloaded`, and the
SDKs are slow to leave a validator that refuses, lest they spread an overload. So three runs of four had 1-3% refused and an infinite p99, where release 0.5.0 had at most 0.03%. Our guess is that the old chain waited for that host as a relay, and so let it keep up.
The next set had no validator as slow, so **the runs do not show that the rule ends such refusals.** They show it moving 4 to 28 clients in a run at 150,000/s, with no order lost.

## What did not help

| Tried | Cutoff to result, or the p99 of the first promise | Why we think so |
|---|---|---|
| The leader waits 2 ms for lanes and carries the rest | 48 against 46-51. The proposal left 5 sooner, and voters waited 3 longer | A carried order is sent to 20 peers again, mostly through relays |
| It waits 20 ms, and carries nothing earlier | 57 | |
| No relays | 62 against 61 with slow relays | The hot lane's link is then the limit |
| No relays after the cutoff; none for a leader | 49 against 51; 62 against 57 | The proposal queues behind the copies |
| Relays only above 60 MB/s | 56 against 57 | |
| Fetch a missing batch after 4 ms | 51 against 51 | |
| Witnesses to checkers only | 70 against 51; at 300,000/s 85 against 79 | A vote waits for the slowest checker |
| Batch intervals that double while the proposal is late | 57 against 57; at 300,000/s 79 against 82 | Removed: two overload tests of the simulator then refused quiet traders |
| A batch interval of 5 ms on top of that | 55 against 57 | |
| Network and ingress on the core thread | 11 blocks/s, in one run | |
| No third leader | p99 23-24 against 12-15 on two quiet load hosts | The hedge is what hides slow leaders |
| Always three leaders; a hedge after 3 ms | 12-13; no change | |
| Packets every 0.5 ms; every 3 ms | 73 against 59-77; 62 against that, and 35 against 40-47 | Only starved load hosts gain |
| A packet interval of a quarter of the mean reply time | Not measured alone | Removed: in one test of the simulator an order then took 146 ms where 100 are allowed. We did not find out why |
| Two connection threads and wake-ups every 1 ms in the generator | 128 and 75 against 52 and 105 | |

**Not built: a promise path with no shared lock.** A traced request between quiet hosts spent 0.07 / 2.4 ms (p50 / p99) in the leader's socket, and 1.2 / 5.3 on the way there. Tasks held the lock for over 0.2 ms during 4% of the time,
70% of that in the two tasks changed above. Splitting sessions and credit by thread could gain about 1 ms of a p99 of 30 to 60.

**Not built: checks that start as bytes arrive.** With proof `none`, the last verdict comes 2-3 ms after finality. We did not measure it with verifier hosts, where it was 14-20 ms before bundles.

## What is left

- A validator whose link stalls while its execution keeps up still has clients. Leaders carry 5-10% of all orders, we suppose mostly theirs.
- In about half of the runs without the third rule, 0.0001% to 0.2% of the orders were dropped without a promise, on load hosts where a client had just left such a validator. Release 0.5.0 had the same. [C65](../bugs/c65-late-outcomes-keep-a-refusing-validator.md) has the likely cause.
- Slow validators still check proofs, so with verifier hosts they will delay verdicts.
- Killing each of 21 validators once, at 150,000/s and before the third rule, left gaps of 88-183 ms, with a median of 131. The longest wait for a promise at a kill was 50 ms in the median, and 0.5% of the run was refused.
