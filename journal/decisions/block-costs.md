# What a block costs, with 21 validators

## Problem

`tuvalo bench --validators 21 --rate 60000 --proof-profile none` should make 20 blocks/s with a pre-confirmation p99 under 15 ms. On the *benchmark machine*, 32 vCPUs of an AMD EPYC
of family 25 model 1, with AVX2 only, it made 17-18.6 with a p99 of 23-31, and used 28 vCPUs. The same work per block runs on separate hosts, where a validator sends 12,000 packets a second.

## Method

`scripts/measure-block-costs` gives processor time, context switches and packets per block on an idle machine. For call graphs and counts, the same devnet ran on five vCPUs of a Zen 5 machine
under a preloaded library that slowed every clock and timer eightfold. It then makes 20 blocks per virtual second, and the counts are those of a machine with enough cores.
Its times include more cache misses. A temporary counter in the mesh named the message that caused each packet.

## Counts, before the changes

Per validator and block of 3,000 orders in 590 bundles.

| | Measured | Least | The least is |
|---|---|---|---|
| Packets to peers | 176 | 82 | One batch, vote, commit vote and result vote to each of 20 peers, and a 21st of a proposal and a cutoff notice to each |
| caused by batches; by tip announcements and acknowledgements | 87; 11 | 20; 2 | |
| by votes, commit votes and result votes | 58 | 60 | |
| by verdict reports; by others | 14; 6 | 0; 2 | Reports can share the votes' packets |
| Messages to peers | 434 | 104 | As above, and one report to each peer |
| of them verdict reports; batches; heartbeats; sync reports | 198; 96; 34; 20 | 20; 20; 0; 0 | |
| Packets to clients; from clients | 49; 58 | 22; 38 | One promise, one request and one envelope for each of a block's 400 client packets, and the updates |
| System calls | 1,090 | About 450 | A send per packet, and a wait and a read per packet received |
| of them `epoll_wait`; `recv`; `send`; `futex` and `write` | 374; 225; 220; 95 | | |
| Context switches | 310, of them 200 on `core` | About 60 | One per client packet, and a few per phase |
| Signatures made | 55 | 23 | A batch, three votes, and one promise per client packet |
| Signatures of traders checked | 224 | 224 | Eight of 21 validators check each bundle |
| Processor time, ms | 48 | | |

| Processor time of all nodes on the benchmark machine, ms per block | |
|---|---|
| `core`, which with two cores per validator also runs the peer network, the ingress and the dispatch of checks | 565 |
| `verification` | 372 |
| The load generator's clients | 173 |
| `compute`, `execution`, `replica` | 227 |
| `log`, `archive`, `safety` | 105 |

The disk was not the limit: on tmpfs the p99 was 23 and the rate 19.7. On `core`, sockets and waits took 22%, TLS 16%, decoding and matching batches 15% and ticks 4%. No function had 3%.
Of the clients' time, sockets and waits took 25%, checking promises 17%, TLS 13% and signing 10%.

## Changes

Each figure is one run of 7 s on the benchmark machine, unless stated. An experimental build read its switches from a file, so all variants of a series had one binary.
That machine is saturated, so a few percent of stolen time move the rate by several blocks per second. **Only the counts and the large differences are reliable.**

| Change | Its own gain |
|---|---|
| **One scalar's windows are spread over the vector lanes** when one to three signatures are made or checked together. A client and a leader mostly have one | With IFMA, one signature takes 12 µs against 29. The clients' time per block went from 173-181 ms to 159, and with 4 validators at 150,000 orders/s from 313-323 to 294 |
| **A batch under 96 orders leaves at the cutoff, once after it, and otherwise every 24 ms** | `core` from 720 to 528 ms per block, or from 8.1 to 8.4 vCPUs for 16.0 blocks/s in place of 11.3, while other tenants took 1.5 and 1.2 vCPUs. In the slowed devnet, `core` from 31 to 22 ms and context switches from 303 to 234, with cheaper hashing too. On separate hosts, 6% fewer packets and the same latency |
| **The ingress always has its own thread** | Pre-confirmation p50 from 5.5 to 3.0 ms, and in another series from 7.6 to 3.7. The p99 did not improve: the clients' threads then waited longer for a vCPU |
| **Consensus, peer and log threads run at nice 2,** below the ingress and the clients | p99 from 50 to 20 ms at 16.3 blocks/s against 16.9. With nice 3 before the batch change, from 26 to 13 ms at 14.9 against 19.0. On separate hosts, no difference above the noise |

Priorities only choose who waits. We chose the promise, which is the main number. On a host with idle cores they change nothing.

The batches after a cutoff were a feedback loop: a late proposal made every lane send a batch each 3 ms, which made the proposal later. A small batch now follows the cutoff once, and
again if the leader announces a later cutoff. A leader carries a promised order after 35 ms in place of 25, so that it does not repeat a batch that is only waiting.

While flow control rations a lane, no batch waits. Without that exception the simulator's link tests lost a tenth of their goodput, because the wait looked like a queue.

## What did not help

The host figures are from runs in which the variants alternated every 1 or 2 s. They are geometric means of each second's pre-confirmation p99 on six load hosts.
On set 6 the median host lost 0.3 vCPUs. On set 7 it lost 1.3, and variants that cannot affect a promise differed by 15%.

| Tried | Result | Why we think so |
|---|---|---|
| A client asks one leader, and the second only after 2 or 3 ms or near a cutoff | Set 6: 13-15% fewer packets and 6-9% less time on load hosts, but 11-18 ms against 9-15 | The second leader hides the first one's stalls |
| A client holds its envelopes for 5-6 ms, away from the cutoff | Set 6: 8-13 against 9-15. Set 7: 21-48 against 16-48. 3-5% fewer packets. One machine: the same time, and more orders carried | Most clients send less often than that |
| Three batches per block whatever their size, at the same moments on all lanes | Set 6: 10% fewer packets, 10-16 against 9-15. One machine: `core` 556 to 512 | The bursts delay promises, and batches after the cutoff remained |
| The same at staggered moments | One machine: `core` 512 | |
| The leader waits 3 ms for lanes, not 10 | Set 6: the proposal left 2.2 ms sooner and the result came 0.4 sooner, with two other switches on | As before, the voters wait instead |
| Client and ingress threads poll for 300 µs before they sleep | Set 6: the same p99, for 1.7 more vCPUs on a load host | |
| Execution at nice 10 or 15 | Set 6, with `SCHED_IDLE` for verification: 9-11 against 9-15. Set 7 and one machine: no gain. The 4-validator cascade had 10% refused against 5%, with nice 3 for consensus | Execution is the bottleneck in a cascade |
| Verification under `SCHED_IDLE` | One machine: 19.3 blocks/s against 16.9, but verdicts took 97 ms and orders were refused | |
| Longer time slices for consensus, and `SCHED_BATCH` for execution | One machine: p99 18 against 20, and 9 against 13 | Within the noise |
| Packets every 0.64 ms; every 2.6 ms, against 1.5 | Set 7: 28% more packets and no gain. One machine: 18.1 blocks/s against 16.3 and the same p99, while stolen time fell | The longer one deserves a run on hosts |
| A third leader after 3 ms, not 5 | Set 7: 15-45 against 16-48 | |
| Verdict reports every 12 ms, not 4 | One machine: `core` 524 against 528 | Fewer batches had already cut them |

**Wrong guess.** We expected the disk to limit 21 validators on one machine, at 2,000 syncs a second. It did not.

## Not built

- **A promise path with no shared lock.** On set 6 the whole pre-confirmation took 3.8 / 19 ms, and a bare UDP round trip 2.3 / 17. On set 7 they were 5.5 / 49 and 4.6 / 50. No lock is visible in that tail.
- **A proposal that does not wait for lanes.** Two measurements now show that the wait only moves to the voters. Removing it takes votes on the prefix that a voter holds.
- **Our own TLS record layer.** With record protection switched off altogether, which bounds the gain, one machine made 19.0 blocks/s at a p99 of 12.5, against 16.3 and 20. It is the largest term that is left
  on the promise path. About a third of it is AES. We did not want a second implementation of TLS without a review.

## What is left

Verification is a quarter of the benchmark machine's time, at 60 µs for each check of a bundle. Half of that goes to keys that are too rare for a table.

## A test that the batch change exposed

`EachMisbehavior/withhold_witnesses` then failed: a trader had 344 actions dropped and 216 saved. Over 30 other seeds the share of drops was 0.8% with the change and 1.0% without.
The trader's ingress was the faulty validator. Its lane was rationed, so it asked one leader only, and at times that was itself. Its rounds failed, and the trader's later orders waited for the dropped ones.
Letting every rationed ingress choose itself last fixed that test and failed another, so it was not kept. A faulty ingress can still void its light clients' promises on purpose, and they now [leave it](../bugs/c72-ingress-voids-some-promises.md).

## All changes together

`tuvalo bench` for 8 s with proof `none` on the benchmark machine, `36601c9f` and `4fffcf84` in turn. The second also has the [one window](one-window.md) and [two states](two-states.md). Every check passed.

| | `36601c9f` | `4fffcf84` |
|---|---|---|
| 21 validators at 60,000/s: pre-confirmation p50; p99 | 7.6, 6.7, 5.9; 32, 26, 27 | 1.9, 2.2, 1.8; 13, 20, 11 |
| Blocks/s | 18.4, 18.9, 19.3 | 19.2, 17.9, 19.5 |
| 4 validators, a cascade at 150,000/s: refused of 1,200,000 | 82,994, 78,983, 49,376 | 27,007, 9,987, 1,125 |
| Dropped | 0, 0, 0 | 1,975, 803, 26 |

The drops were new. [K43](../bugs/k43-slow-block-expires-orders.md) has their cause.
