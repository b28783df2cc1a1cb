# Figures from before bundles

These were the performance page up to protocol version 4. They have not been measured again. Orders were signed ahead of their send time, and the figures from 8-vCPU hosts are of commit `207bae6` or shortly before. Latencies are p50 / p99 in ms.

## The main job

21 validators with stakes from 3 to 10, 60 to 63 verifier hosts and 6 load hosts, with the `standard` proof. Each host is an 8-vCPU virtual machine on a
shared AMD EPYC server, and links go through a user-space tunnel. Other tenants took up to 2.1 vCPUs of a validator's host.
The load is the `cascade` profile for 40,000 traders and 120 markets: 60,000 orders/s for 10 s, then 150,000 for 60 s, with 20,000 liquidations.

| Run | Pre-confirmation | Its p99 in the worst 2 s | Finality | Its p99 in the worst second | Blocks/s | Refused, of 9.6M | Dropped |
|---|---|---|---|---|---|---|---|
| 1 | 6.7 / 26 | 45 | 103 / 219 | 549 | 19.8 | 331 | 0 |
| 2 | 6.0 / 22 | 85 | 92 / 200 | ∞ | 20.0 | 2,608 | 0 |
| 3 | 6.0 / 25 | 40 | 90 / 172 | 297 | 20.0 | 0 | 0 |
| 4 | 5.4 / 21 | 27 | 93 / 172 | 623 | 20.0 | 665 | 0 |

**The targets of 15 ms and 150 ms at p99 are missed.** On hosts of this kind, the same path with no processing takes 3.2 / 10 at an even
150,000 orders/s. Its p99 is 18 to 33 at 375,000, which is the rate within a burst.

Mean times of a block's stages, in ms (`tuvalo_stage_seconds`):

| Cutoff to proposal | Proposal to final | Final to last verdict | Execution after that | Result signatures |
|---|---|---|---|---|
| 13-14 | 13-18 | 14-20 | 2.6-3.5 | 3.0-3.4 |

A validator's host used 3.4-3.7 vCPUs and a verifier's 3.2, for 7.5-7.9 checks per order. Of the pre-confirmed cancels, 4.5-7.8% were *overtaken*:
they executed after an action that was sent 5 ms later.

## Other loads

The same kind of hosts, with proof `none` and no verifiers. Each row is one run of 6 to 35 s, and equal runs can differ by a factor of two at p99. No order was refused or dropped
unless stated.

| Orders/s | Pre-confirmation | Finality | Blocks/s | Cancels overtaken |
|---|---|---|---|---|
| 4,000 | 2.5 / 7.2 | 53 / 79 | 20.0 | 0 |
| 60,000 | 3.9 / 11 | 62 / 98 | 20.0 | 0.8% |
| 150,000 | 6.7 / 29 | 84 / 192 | 19.8 | 8.6% |
| 150,000, one trader with 30% | 5.2 / 34 | 78 / 163 | 19.9 | 7.6% |
| 150,000, one market with 85% | 5.1 / 21 | 71 / 138 | 20.0 | 6.1% |
| 150,000 on 40,000 connections | Light clients 18 / 65, direct ones 13 / 88 | 106 / 197 | 19.8 | 15% |

**The highest rate.** With the `standard` proof, one run carried an even 225,000 orders/s at 9.6 / 31 and 16 blocks/s.
With proof `none` and an even 260,000 orders/s, two runs of three refused nothing, at 9 / 39-54 and 17 blocks/s.
The third refused 11%. The goal of 400,000 is missed.

**Overload.** Offered 400,000 orders/s with proof `none`, the cluster finalized 270,000 a second in 13.5 blocks, refused the rest and dropped nothing.

**A burst** of 60,000 orders within 50 ms had a pre-confirmation p99 of 334 ms in its second, with none refused.

## Other sizes

| Validators | Proof | Orders/s | Pre-confirmation | Finality |
|---|---|---|---|---|
| 4, with 20 verifier hosts | `standard` | 60,000 | 2.7 / 7.3 | 48 / 78 |
| 4, with 20 verifier hosts | `standard` | 150,000 | 4.5 / 22 | 81 / 266 |
| 50 | `none` | 60,000 | 4.4 / 14 | 78 / 135 |
| 100, two per host | `none` | 10,000 | 9.5 / 25 | 163 / 328 |

100 validators made 16.6 blocks/s in that run. At 60,000 orders/s they refused 23%.

## Faults

21 validators at 150,000 orders/s.

| Fault | Longest block gap, ms | Pre-confirmation p99 in the worst 2 s | Refused | Dropped |
|---|---|---|---|---|
| Ten kills of leaders and busy ingresses, proof `none` | 175 | 42 | 0 | 0 |
| Ten pauses of the same | 203 | ∞ | 3,769 | 0 |
| 29% of stake killed at once, proof `none`, two runs | 153 and 446 | 28 and 26 | 0 | 0 |
| The same with the `standard` proof, after the main job | 1,174 and 1,445 | ∞ | 80,000 and 115,000 | 0 |

**Fault audit.** 21 validator hosts with proof `none` ran the `cascade` profile for 250 s, at 60,000 orders/s with peaks of 150,000. The faults overlapped:
kills, pauses, partitions (one way too), slow disks, packet loss, clock steps, old and empty disks, a rolling replacement of every disk, power loss on
every validator, a leave and a voted upgrade. `check --strict` found no violation among 18,600,000 orders. 1,092,357 were refused, 19,347 explicitly
dropped (10,921 after a pre-confirmation whose round was skipped), and none unresolved. A new observer then followed from the genesis.

**Simulator.** Release 0.5.0 at `e6e7ae7` passes all of 4,000 whole-node seeds (`make simulate SEED=9930000 COUNT=4000`).

## One machine

`tuvalo bench --proof-profile none --duration 8` on a 32-vCPU EPYC virtual machine that ran nothing else, in three alternating runs of each build. Both saturate it. Every strict check passed.

| Load | Build | Refused | Pre-confirmation | Sequencing, p50 | Finalized per second | Blocks/s |
|---|---|---|---|---|---|---|
| 21 validators, 60,000/s | Protocol version 4 | 0 | 8.6-13 / 50-60 | 52-71 | 59,500-60,000 | 9.9-13 |
| | Release 0.5.0 | 22-40% | | 210-237 | 36,000-47,000 | 6.0-8.0 |
| 4 validators, 40,000 traders, a cascade at 150,000/s | Protocol version 4 | 4.4-14% | 2.8-5.0 / ∞ | 4.3-10 | 127,000-143,000 | 19.7-20 |
| | Release 0.5.0 | 25-36% | | 54-84 | 96,000-112,000 | 19.6-19.7 |
| The same validators and traders, an even 400,000/s | Protocol version 4 | 39-49%, and up to 0.5% dropped | 28-101 / ∞ | 105-212 | 197,000-240,000 | 16-19 |
| | Release 0.5.0 | 81-83% | | ∞ | 68,000-75,000 | 18-19 |

`tuvalo bench --profile cascade --even-flow` for 6 to 10 s on an idle 32-vCPU EPYC virtual machine, with the `standard` proof and release 0.4.0. Each cell is the range of three runs.

| Validators | Orders/s | Pre-confirmation | Finality | Refused |
|---|---|---|---|---|
| 21 | 6,000, six runs on two machines | 0.7-1.3 / 3.6-14 | 44-58 / 72-154 | 0 |
| 4 | 35,000, with 40,000 traders | 1.1-2.0 / 6.7-∞ | 61-197 / 424-∞ | 0.04%, 0.4% and 7.6% |

With 4 validators and proof `none`, a burst of 60,000 orders within 50 ms has a pre-confirmation p99 of 53-89 ms.

The same command for 8 s with 21 validators, in three alternating runs of each release. No order was dropped.

| | 0.4.0 | 0.5.0 at `75f9914` |
|---|---|---|
| Pre-confirmation at 4,000 orders/s | 0.64 / 4.3, 0.60 / 3.7, 0.60 / 3.8 | 0.79 / 7.0, 0.74 / 6.5, 0.77 / 7.1 |
| Finality at that rate | 46 / 86, 44 / 75, 44 / 76 | 47 / 93, 46 / 82, 46 / 88 |
| Finalized per second, of 16,000 offered | 7,323, 7,439, 8,016 | 6,994, 7,196, 7,162 |

In the second in which six consecutive leaders are killed, at 4,000 orders/s of the `normal` profile, the pre-confirmation p99 is 15-23 ms with 0.5.0 at `1f8ca76`, and 3-4 ms with 0.4.0.

## Interfaces

Time to the pre-confirmation, signing included, with 4 validators and proof `none` on one idle 32-vCPU machine. Each cell is the range of three runs of
`gateway_bench` or `sdk/typescript/bench/latency.js`.

| Interface | Load | p99 |
|---|---|---|
| C++ SDK | One order | 1.2-1.3 |
| C++ SDK | 5,000 orders/s | 1.3-1.4 |
| C++ SDK, 3 signing threads | A burst of 10,000 | 56-69 |
| TypeScript SDK | One order | 2.2-4.4 |
| TypeScript SDK | A burst of 10,000 | 108-245 |
| Gateway | One order | 1.7-2.2 |
| Gateway | A burst of 10,000 | 218-273 |

At 5,000 orders/s the gateway adds 0.8-1.1 ms at p99 over HTTP, and 0.8-3.6 over WebSocket. So it does not reliably meet the target of 1 ms.
The gateway's figures are those of release 0.4.0, and exclude the sync of its journal, for which each acknowledgement waits.

## The exchange

One core of a 32-vCPU EPYC virtual machine.

| What | Figure | Method |
|---|---|---|
| Exchange on the outside matching corpus, margin on | 9.9M events/s | `tuvalo replay` |
| Exchange with 1.1M resting orders and large sweeps | 3.7M events/s | `tuvalo replay` |
| Exchange in a cascade of 20,000 liquidations | 1.6-2.5M events/s; worst block 14-20 ms | `trace_bench` |
