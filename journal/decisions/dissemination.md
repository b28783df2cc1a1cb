# Getting batches to 20 peers without saturating any link

Set-up for every figure: 21 validators on separate 8-core virtual machines, links through a user-space tunnel, 40,000
traders, the `normal` profile. The hosts are shared, and 0.2 to 3 of a host's 8 cores were stolen at times, so single runs
differ by a third or more. Latencies are p50 / p99 in ms.

## The network's limits

A probe with no cryptography (every host sends 12.8 KB each 4 ms to a rotating leader, and coalesced to the rest):

| Traffic | Round trip to the leader |
|---|---|
| Idle | 2.5-3.8 / 5-8 |
| 64 MB/s a host (150,000 orders/s), 4 ms batches, 12 ms deferral | 2.5-6.5 / 12-17 |
| The same bytes, 2 ms batches, 10 ms deferral | 3-6 / 15-47 |
| 170 MB/s a host (400,000 orders/s) | 4-740 / 110-1,280, with retransmissions |
| One host sends 200 MB/s, the others little | 3.4 / 20 |
| One host sends 400 MB/s | 439 / 922 |

So a host moves about 150-200 MB/s, and halving the batch interval costs more at the leader than it saves in waiting.
I suspected BBR's pacing. CUBIC on the probe's sockets made no consistent difference (better at 8 ms, worse at 2 ms).

## The first run collapsed at 60,000 orders/s

1.1 blocks/s, with 45% of the orders refused. The busiest lane had 21% of the flow, so its validator sent 103 MB/s, and
three mechanisms fed each other:

1. Relaying was all or nothing, above 60 MB/s and twice the mean, measured over 100 ms. A congested lane measured a lower
   rate, and stopped relaying.
2. After 25 ms every voter fetched from the proposer, and asked for the lane's whole range, not only what it lacked.
3. Deferred frames left in four bursts per interval.

| Change | Effect |
|---|---|
| Relay only the share above 1.15 times the mean, to the lanes below the mean, leaving out the two leaders | At 150,000 orders/s the busiest host sends 76 MB/s against a mean of 67. Direct, it would be 280 |
| Fetch after 40 ms, and only back to the newest batch held | 56 fetches a second became 0.2 |
| Ten flush groups, and a peer that just had a packet skips its turn | Not measured alone |
| Batches every 4 ms, not 2 | Core thread 0.45 cores at 20,000 orders/s before, 0.40 at 150,000 after |

These four went in together, so only the counters above separate them. Afterwards 60,000 orders/s gave 14 / 45 with proof
`none`, nothing refused.

## Batch interval and deferral, at 150,000 orders/s, `standard` proof, 42 verifier hosts

| Batch / deferral, ms | Pre-confirmation | Finality | Blocks/s |
|---|---|---|---|
| 4 / 12 | 14.5 / 34 | 121 / 177 | 19.7 |
| 8 / 12 | 16.5 / 42 | 128 / 195 | 19.7 |
| 4 / 24 | 16.2 / 39 | 141 / 218 | 19.0 |
| 4 / 6, with huge pages | 18.3 / 57 | 144 / 289 | 18.7 |
| 4 / 12, votes overtake deferred batches and a proposal flushes nothing | 16.4 / 44 | 156 / 232 | 18.6 |

One run each, so only the last two rows are clearly worse. The last was my best guess: perfectly smooth bulk traffic should
have shortened the queue in front of a promise request. It added packets, and doubled the wait for a block's batches (9.2
to 17.6 ms). The default interval is 0.19 ms per validator, which holds a leader near 5,000 requests a second.

## Not done

- Erasure coding does not help: every validator must receive every byte, and sending is already even.

## Details as of release 0.6.0

Packets cost more than bytes, so a quiet lane sends two or three batches per block: one after 24 ms, one at the leader's cutoff, and one more if the proposal
is late. From 96 orders on a batch leaves sooner, at intervals that get shorter toward the cutoff. An upcoming leader spreads its copies over `deferral_interval_ms`, so that no promise waits behind them.
If a lane is busier than the mean, and sending to
every peer would exceed `lanes.max_direct_bytes_per_second`, quieter peers *relay* some of its batches. Peers with slow round trips are the last choice, and a relay that does not answer is replaced.

- A lane's unfinalized batches always fit one block: at most 512 batches and 16 MiB of entries and records. Past that its ingress refuses orders.
- Batches leave before they are synced. A restarted validator may therefore sign a rival to a batch that it forgot. This
  is no offence: a block extends each lane from its parent's tip, and the validator signs its pending orders again on
  whichever tip becomes final.
- A leader proposes a batch only if it holds all its predecessors. If a lane's batches have recently reached it too late,
  it proposes only those of that lane's batches that have a verdict.
- A leader checks the signatures of its block's tips after it has proposed. A bad one can fail that round, so from then on
  it checks that lane's signature first.
- Each validator accepts at most three blocks' worth of unproposed batches per lane. It ignores old batches that a peer
  replays, and batches in replies from peers that it did not ask.
