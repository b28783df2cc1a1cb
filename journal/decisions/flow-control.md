# One flow controller

[one-window.md](one-window.md) describes what replaced its stages, bounds and limiter for slow links.

## Problem

Eight mechanisms governed a lane ([congestion-control.md](congestion-control.md), [overload.md](overload.md)). They refused 5-12% of
150,000 orders/s on 21 shared hosts that could carry them, and any wait at the ingress cost the 15 ms pre-confirmation. They counted
orders by connection, so an unregistered key got 18-35% of other traders' orders refused, and refused fill-or-kill orders 41%. Three
simulator tests had been weakened or removed, and four more failed once leaders promised directly.

## Design

[docs/flow-control.md](../../docs/flow-control.md#overload) has the rules. Three choices matter most.

- **No limit until overload is proven.** A delay that is high proves nothing. One that keeps rising, with a growing queue, does.
- **Usage comes from block results.** All validators then agree on each account's usage and share without a message, and leaders apply
  the same rule as the ingress. One decaying number per account serves both the quota and the share.
- **Nothing waits.** A waiting order is one that a leader has promised and will carry.

Verification and execution as the limit passed almost at once. The links took the rest of the work.

## On full links, every hedge is a multiplier

These are simulator runs with 7 validators at twice the links' capacity, for the 2 s that start 1 s into the overload, on 2 to 6 seeds.
Rate is a share of the capacity, and 40 blocks is the full count. Each row includes those above, so no gain was measured alone.
I found each cause in a table of bytes by message type and of each link's queue, per 100 ms.

| Change | What the trace showed | Rate | Blocks |
|---|---|---|---|
| The controller alone | Leaders carried up to 6,000 orders that were on their way. After 1 s without a block, clients moved and sent everything again | 0.02-0.45 | 1-2 |
| Carry only after waiting as long as carrying takes, and longer on a busy link | Every lane relayed, because each compared its offered rate with the others' delivered rates | 0.55-0.62 | 2-5 |
| Relay by acknowledged bytes; witnesses now go to checkers only | Hedged witness fetches took up to 90% of all links | 0.55-0.62 | 14-22 |
| Fetches allow for the network delay; links narrowed to the slim order's bytes | Some lanes had no acknowledgement for 300 ms, and found the overload late | 0.50-0.58 | 1-2 |
| Admit the least while blocks have stopped; do not mark queued peers as down | Slow return to the full rate | 0.69-0.72 | 26-37 |
| A lasting surge also starts pressure | Accounts below their share were unlimited, and put single links 100 ms behind | 0.70-0.82 | 14-22 |
| Overdraft graded by distance from the share | After a gap, a validator 5 ms behind fetched the whole 4 MB block | 0.77-0.89 | 17-25 |
| Fix that; target 7.5 ms of queue, not 18; raise the rate gently | Clients left a validator that was refusing, and its link went idle | 0.86-0.93 | 40-41 |
| Clients stay; under pressure, forward to the third leader only | | 0.92-0.96, once 0.78 | 40-41 |

With verification as the limit the rate is 0.96, and with execution 0.99, both at 40 blocks. Under 1% of refusals are cancels.

## What failed

| Attempt | Result |
|---|---|
| Wait to carry while the oldest missing orders keep arriving | A full batch took 80 ms to reach any peer, so the queue looked dead |
| That wait without a bound | A trader who skipped its ingress failed every round for 1 s. It is now at most 40 ms unless the leader's own link is queued |
| Send unanswered forwarded orders again after 100 ms | They arrived long after their batches, counted as missing, and were carried |
| A fixed bound on a lane's unacknowledged orders | 950-3,300 refusals after a pause of 200 ms |
| Pressure after two rising periods, not four | Refusals in the burst, step and stall tests |
| Aim at the delay that also counts as late | The queue passed for a longer path, and grew to 1.3 s in a minute |
| Direct promises from the shared allowance | The ingress refused those orders and blocks waited for them: finality p99 of 145 ms in a flood's first second |
| No floor | On 21 hosts, 20,000 liquidated traders emptied the shared allowance, and 4,352 actions were refused |
| No bound on the unfinalized orders of all lanes | On 21 hosts, a step to 450,000 orders/s fell to 1 block a second. The bound has only a unit test here |

Pre-confirmed orders were dropped by their streams, not by expiry. After a refusal a client stopped waiting for all earlier actions, so a
later one that a leader carried or ranked first skipped them.

## One lane at twelve times its link

That lane admitted 7,000 orders in the 200 ms before pacing started. Three leaders in a row carried thousands of them and lost their rounds, clients
moved and sent everything again, and no block came for 8 s. For a time the test was lowered to twice the lane's capacity, which only hid this. It has its
first load again.

| Attempt | Result |
|---|---|
| A bound on the promises that one account holds, 950 or 380 | Still stalled, for 30 s |
| A bound on the lane's undelivered orders, for accounts above their share: 840, 1,400 or 2,100 | No block for 0.2, 0.5 or 0.7 s, and then the full rate |
| That bound at 1,340; at 1,670 | 884 refusals after a pause of all hosts; every test passes |

The bound is half a second of `lanes.max_direct_bytes_per_second` in entries, of which orders may fill 70%: 1,670 in the test, and 44,000 by default.
The range that passes is narrow.

## The tests

The links' capacity follows from an order's bytes: its entry to each peer, its witness to each checker, its outcome, and two promises of
190 bytes. The promises did not exist when the test was first written. The quiet lanes test was never committed, so it is rebuilt from its
description. With `--gtest_shuffle --gtest_random_seed=N` the tests take another seed.

## Floods on real processes

One shared 32-core machine at a load average of 50 to 100, clang -O1, single runs with a shared burst of 2,000 unless stated,
bystanders at 2,000 orders/s. None of their orders was
refused or dropped in any run. A new trader deposited, registered and traded during the flood of 300,000 a second.

| Flood | Bystanders' finality p99, ms | Control |
|---|---|---|
| Unregistered key, 30,000 cancels/s on one connection (4 validators, `standard` proof) | 65 | 63, 71 |
| The same on four connections | 57, 57; with a shared burst of 2,000 in place of 600: 159, 64, 61 | 57 |
| 300,000 a second on one connection; on four (one packet, repeated) | 69; 66 | |
| Refused fill-or-kill, 60,000/s (1 validator, proof `none`; two runs) | 74, 70 | 58, 59 |
| The same at about 270,000/s from five processes, of which 35,000 were admitted | 104, 115 | |
| A funded account's 60,000 accepted orders/s, none refused | 92, 66 | |

## Other seeds

The link tests passed on their own seed, and failed 23 of 96 runs on twelve others. In the runs that I traced, a stall of 0.3 to 0.7 s set off
traffic that prolonged it. Each row includes those above, and the rows used different seeds, so only the trend is reliable.

| Change | What the trace showed | Failed runs of the five hardest tests |
|---|---|---|
| None | | 23 of 60 |
| A client that moves sends no pre-confirmed order again until the next block | In a pause of all hosts, clients moved three times, and 1,600 orders were admitted as 4,500 | 18 of 40, so no gain alone |
| Clients stay while all validators are silent, while theirs is refusing, and in a stall with pre-confirmations. Lanes keep their unrelayed rate. Checks fetch witnesses only for final blocks | A hot client filled each lane that it moved to. Quiet lanes were drained with an empty queue. Witness fetches took 1 MB per 100 ms | 3 of 60 |
| A leader judges missing orders by their median age | 18 old orders made it carry 1,500 new ones | 6 of 32, of the two hardest |
| Heartbeats share the network delay. A drain keeps the estimate of the capacity | Validators with idle lanes saw no queue, and fetched eagerly. The rate took 0.8 s to return | 2 of 32, on the same seeds |
| A leader also waits for batches that it holds but cannot propose. The ledger's block fetch allows for the network delay. The least queue that counts as the link's is three times as long | Leaders carried 1,000 to 1,800 such orders. Block fetches took 6 MB | 0 of 60 |

On the first twelve seeds, 2 of 240 runs of all link tests now fail, with and without witnesses for guards. Both are the test with stalling hosts.
With 29% of stake dead, one run in six still dropped two orders, and none of 16 once a client moved only to a validator that had just answered.

| What failed | Result |
|---|---|
| Deferring pre-confirmed orders after every move | With 29% of stake dead, the ingress and the leaders among it, they were dropped. It now applies only to a move because of a stall |
| Holding a check's fetch until its block is required, without a bound | One of 1,000 simulator seeds halted. The bound is 1 s |
| Waiting up to 600 ms before any large carry, on idle links too | A trader who skips its ingress then got others refused, and 155 pre-confirmed orders dropped |
| Draining for 100 ms after blocks resume | 0.91-0.96 of the capacity against 0.92-0.96 |

## Bundles

`OverloadOfBundles` sends bursts of 16 actions at two and four times the capacity, over links sized for bundles. With verification as the limit the rate
held at once, and with execution at twice the capacity ([K34](../bugs/k34-execution-overload-refuses-cancels.md)). On links it did not. Rate is the share of the capacity that was admitted and saved, for the 2 s that start 1 s into twice the capacity, on 2 to 4 seeds.
Each row includes those above.

| Change | What the trace showed | Rate | Blocks |
|---|---|---|---|
| None | Validators that lacked one queued batch fetched whole blocks of 1.3 to 2.7 MB, with their padding, four times the pushed bytes. Fetched batches were padded too | 0.30, 0.52 | 20, 39 |
| On busy links only the lanes fetch a known block, for 1 s. They send no padding | The generator cancelled the order just before, so a client could not move its cancels first. Bundles shrank to 1.4 actions | 0.52 | 38-40 |
| The test's cancels name an earlier burst (no change of the product) | Forwarded promise requests took an eighth of each link | 0.82 | 37-41 |
| Under `network` pressure, an account above its share gets no forwarded request | | 0.96-0.97; 0.87-0.94 at four times | 39-40 |

The last change also gains single orders 15% over a whole run at twice the capacity (8 seeds). It costs those accounts their pre-confirmations while the links are full.
A trader who cancels orders of the same burst still halves the links' capacity while it is refused.

Two changes to the network stage removed the failures of single orders at twice the capacity: 1 of 16 runs before, and 0 of 14 after, which is too few to prove a gain.
*Stalled* is the time beyond the first 100 ms of each gap between blocks, as a mean without and with witnesses for guards.

| Change | Stalled, ms |
|---|---|
| Neither | 736, 583 |
| A lane drains while its oldest order waits for finality, not only until the first block. Its threshold was 300 ms in this row, and is the drain's 150 ms now | 658, 567 |
| Also: a surge must exceed the mean lane's rate, not 1.6 times it, and needs no pause of the acknowledgements. One lane had found the overload 130 ms late, with 2.2 MB queued | 590, 537 |

| What failed | Result |
|---|---|
| Waiting up to 100 or 600 ms before a large carry | One hot lane: longest gap 551 and 400 ms against 466, but 138 pre-confirmed orders dropped with 600 |
| Capping the fetch delay at 40 ms | No change |
| Relaying as soon as a lane is offered twice the mean | No change, and 2 of 16 runs failed |
| The bound on undelivered orders for fair accounts too | Identical runs |
| A surge without any late period | `StallsAndBurstsCauseNoPressure` failed |

The three limiters remain. Blocks stop at the onset ([K18](../bugs/k18-slow-links-stop-blocks.md)) because leaders promise more than the links deliver in a slot, and a block needs those orders.
A limit on promises would end that, but would leave a microburst without pre-confirmations, so it was not built.

## Not solved

- With stalling hosts and witnesses for checkers only, the hot lane refuses orders on about one seed in six.
- Blocks still stop for 0.5 to 0.8 s when the links first overload.
- A leader sees no pressure from the links while less than a third of stake has a queue. It carries up to 16,000 orders for an account, and then 1,600 a second.
- Any past deposit, however small, earns the floor.

## Details as of release 0.6.0

**Windows.** A lane has one window of its orders that no leader has acknowledged, and one of its orders that have not executed. A window limits
nothing until the lane is *late*: its oldest order has waited too long beyond the path's own delay, which is at least 50 ms for execution. It then holds the orders that came before that and half of
its tolerance, or its whole tolerance if that is more. The tolerance is a time at the highest rate that this lane or the mean lane has recently carried.

| Window | Late while others pass | Late if nothing passes | Tolerance | Greatest size | Queue under pressure |
|---|---|---|---|---|---|
| Undelivered | 60 ms | 420 ms | 250 ms | 0.3 s of `lanes.max_direct_bytes_per_second` | 10 ms |
| Unexecuted | 120 ms | 600 ms | 1 s | The bounds below | 100 ms |

The path's round trip is that to a quorum. It falls at once, and rises by 20 ms a second while the lane has no pressure. A longer one that stays level for half a second is taken at once, under pressure too.

A lane stays late until that wait has halved. One that stays late loses that room between two and four tolerances later. So a stall, a burst or a longer path causes no refusal, and a slight overload does.

A lane with no queue on its link, of which 8 final blocks in a row took nothing, is not late: leaders carry its promised orders.

**Pressure.** A lane that fills a window is under pressure, and so is one that is late within 1.3 s of reaching its limit. It then admits what the path completes, corrected toward the queue in the table. While its orders wait over 110 ms and two round trips for
finality, or no block comes for 50 ms longer than that, it admits 30% of its recent rate, so that the links drain. Pressure ends 0.3 s after the limit was last reached.
`tuvalo_flow_pressure` names the stage that holds the orders: `network`, `consensus`, `verification` or `execution`.

An account below its fair share may overdraw a window by up to two tolerances. The further it is below, the later it is refused, and its cancels have the first claim on that share.

**Bounds.** Nothing overdraws these. Orders above their share may fill 70% of each, such cancels 80%, other orders 90% and other cancels all. Of the first two, every lane keeps half of an equal part for accounts below their share.

**Promises.** A leader applies the same quota, and under pressure the same fair share. A promise holds one of at most 65,536 credits
until its order is in a lane. A leader has fewer if `lanes.max_direct_bytes_per_second` carries fewer entries in a second. Past the first quarter, an account may hold them in proportion to its collateral. Orders that the leader
had to carry leave a debt that decays over 10 s. Under pressure, only a connection with an account above its share is told to use the
light path, and its ingress asks one leader in place of two. If the stage is `network`, it asks none for that account's orders, which then execute without a pre-confirmation.

**Second copies.** While a lane's batches wait in the network, its validator seals batches less often. It delays fetches, and sends no second copy of witnesses that are still queued.
It fetches the missing batches of a final block, and the whole block only after 1 s. Once more than a third of stake reports such a wait, every validator does the same,
and fetches no witnesses for a check until a final block needs it. A leader
carries missing orders only once half of them have waited as long as carrying them would take, or two blocks have missed them. After a stall of its
own process, it takes the links to be full for as long again.

**Handshakes.** Overload makes clients move and prove drops, and both take TLS handshakes. A process computes started handshakes first, then the newest,
and none whose peer has left, so its work goes to attempts that can still finish in time. A listener accepts up to 128 sockets in each turn of its loop, so attempts wait in that order and not in the kernel.
