# Transfers that take longer than a timeout

**Problem.** K45 to K48 and K54 to K56 were one mistake: a fixed amount within a fixed time, and a repeat after it. Testers showed each on real processes. Reading the other requests and simulating a slow link added K65 to K68.

## Between validators

`RequestScheduler` serves batches, witnesses, epoch proofs, blocks, chunks and history. `LinkMonitor` tells it whether a reply may be queued. No message changed. `docs/peer-protocol.md` has the rules.

| Tried | Result, in a halt over a slow link |
|---|---|
| Timeouts that double | Not built. By calculation, a reply of 4 s is still sent five times |
| A request stays pending while one frame takes over 250 ms | Snapshots and history arrived. The halt did not end in 60 s, after 50 MB for 6.7 MB of batches. The guess that large replies were the whole problem was wrong: hundreds of witness replies of 40 kB were each too quick to notice, and polls took a third of the link |
| **Also while the peer's heartbeats echo a time before the request** (kept) | 31 s, after 19 MB for 9.7 MB of batches, on two links of 500 kB/s. Connections deliver in order, so an echo shows how far the replies have got |
| Requests sized by the measured rate | Not built. A late reply is no longer wasted, so its size matters little, and slow start would cost round trips on fast links |

## Over HTTP

The client blocks, so it cannot ask two servers at once. Its timeout counts time without progress, and a body must average 16 kB/s. The observer's follower has other upstreams, so it also bounds each whole request, and doubles that bound when it was too short.
The observer's repairer and its reader of early history have only the minimum rate, so an upstream that keeps just above it delays them by minutes for each turn.

## Measurements

Four validators as processes, behind a router in user space, on four cores of a 32-core machine whose load average was 100 to 260. **One run each**, so the times are upper bounds. The rate is for each pair of hosts, and an idle chain needs 145 kB/s.
Each time includes the start of the process.

| Transfer | Bytes needed | 350 kB/s | 2% loss | Round trip of 300 ms with jitter |
|---|---|---|---|---|
| A halt | 0.8 to 1 MB of batches, and their witnesses | 9.9 s | 10.6 s | Not measured: the run had no backlog |
| A snapshot | 5.2 MB | 12.3 s | 6.4 s | 16.9 s |
| A backfill | About 4 MB | 14.2 s | 6.0 s | 21.5 s |
| An observer with `verify_proofs` | 10,000 orders | 24.2 s | 6.9 s | 16.8 s |
| An observer after an outage of 14 s | 2 MB | 16.1 s | | |

The aim is three times the bytes over the spare rate, plus 5 s. The column with a rate limit meets it. The other two have no measured spare rate to compare with. Two further runs of the snapshot, one at 350 kB/s and one with loss, gave no result within 200 s, their set-up included. They were not traced, and the other runs on those links passed.
A peer that drips bytes was tested in unit tests only.

With three validators of release 0.6.0 and the returning one on this release, a halt with 5.2 MB of batches ended in 23 s at 500 kB/s. At 350 kB/s the snapshot took 17 s and the backfill 13 s.

| Without a limit, in turn | Release 0.6.0 | Now |
|---|---|---|
| A snapshot | 2.4 and 4.7 s | 1.7 and 2.5 s |
| A backfill | 3.3, 3.0 and 3.4 s | 3.2, 4.2 and 2.1 s |

Any cost on fast links is below that noise. The core loop does one or two more map lookups for each message from a peer.

## Left as it is

| Request | Why |
|---|---|
| A verifier's, with 250 ms | Its items are then checked locally, so nothing stalls. A distant verifier is of little use anyway |
| Key dealing, certificates and ancestors | Their replies are small, and count whenever they come |
| Archives and the relay | They use the HTTP client, and so its new timeout |
| A node's HTTP server, with 60 s for one reply | It is a stated limit against slow readers. It allows 4 MiB from 70 kB/s on |

The change moves the simulator's random sequence. On 16 seeds, `OverloadOf.MostLanesRefusesNothingOnTheQuietLanes/verification` then failed twice, and `OverloadOfBundles.FourTimesTheCapacityKeepsTheRateAndMostCancels/network_with_guards` once.
Without the change neither failed on those seeds. Switching off each new rule by itself left the failures as they were, so their cause is not known.
