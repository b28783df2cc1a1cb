# Figures of releases 0.1.0 to 0.3.0

This was the performance page of release 0.3.0. Several of its measurements were not repeated with protocol version 2.

Load is open loop, timed from the intended send time to the SDK's verified reply. Orders are signed ahead of that time.
A refused or dropped order counts as infinite (∞). Latencies are p50 / p99 in ms. [benchmarking.md](../../docs/benchmarking.md) has the
commands. Unless a row says otherwise, the proof is `standard`, disks are synced, and each row is one run.

## 21 validators on separate hosts

21 validators with stakes from 3 to 10, 63 verifier hosts and 6 load hosts, each an 8-vCPU virtual machine on shared AMD EPYC
(Zen 5) servers; 40,000 traders, 120 markets, the busiest trader with 21% of the flow. Links go through a user-space tunnel.
Other tenants took 0.3-0.6 vCPUs of a validator's host on average, and up to 2.6. No host was replaced. Runs last 6 to 13 s
unless stated, so one stalled host can set a run's p99. `check --strict` passed on the `cascade` run and was not run on the others.

**The hosts' own floor** at the traffic of 150,000 orders/s, with no processing at all:

| Probe | Latency |
|---|---|
| One round trip between validators, the median host | 2.9 / 10; 4.2-5.4 / 19-21 beside a running load |
| The whole pre-confirmation path (`tuvalo-path-probe`), just before the `cascade` run | **6.4-7.9 / 21-23**; p99 from 14 to 48 at other times |
| The same at 300,000 and 400,000 orders/s | 7 / 24 and 9 / 60 |

| Load, orders/s | Pre-confirmation | Finality | Blocks/s | Refused or dropped |
|---|---|---|---|---|
| **`cascade`: 60,000, then 150,000 for 60 s with 11,026 liquidations** | **11 / 29**; 37 in the worst 2 s | **82 / 143**; 406 in the crash's second | 20.0 | 0 |
| 60,000 † | 9.1 / 24 | 65 / 101 | 19.9 | 0 |
| 150,000, the first load on new hosts | 13 / 40 | 95 / 156 | 19.9 | 0 |
| 150,000, three runs † | 12 / 37; 14 / 44; 13 / 62 | 86 / 137; 88 / 142; 96 / 176 | 19.9 | 0; 0; 445 |
| The same with release 0.2.0, between those | 15 / 41; 15 / 49 | 112 / 166; 112 / 171 | 19.9 | 0 |
| 150,000, one trader with 30% | 13 / 123; 31-56 in seven seconds of eight | 91 / 254 | 19.9 | 0 |
| 150,000, one market with 85% † | 14 / 57 | 93 / 165 | 19.7 | 0 |
| 150,000 on 40,000 connections, `--independent-probes` | 17 / 62 | 114 / 233 | 19.9 | 0 |
| 60,000, and 60,000 more within 50 ms † | 13 / 185 | 86 / 500 | 19.3 | 0 |
| 150,000, the leader killed, and restarted on an empty disk (votes after 3.2 s) | 12 / 40; 40 in the kill's second, 46 in the worst 2 s | 90 / 152 | 19.9, longest gap 106 ms | 0 |
| 150,000 through 16 of the validators † | 11 / 62 | 90 / 171 | 19.9 | 0 |
| The same with the other five, a quarter of stake, 200 ms away † | 14 / 54 | 116 / 219 | 18.6 | 0 |
| 200,000 | 15 / 61 | 106 / 204 | 19.9 | 0 |
| 250,000 (224,000 finalized) | 23 / ∞ | 190 / ∞ | 17.1 | 9% |

† With a congestion target of 35 ms, where the release has 65. With it, four other runs at 150,000 and 200,000 orders/s refused 0.3-2.4%
([journal](congestion-control.md#on-21-hosts)).

The generator's send lag was 1-3 ms at p99, except 20 in the microburst and 46 at 450,000 orders/s.

**Targets missed.**

- No rate holds p99 pre-confirmation under 15 ms on these hosts, and the probe does not either. The `cascade` run is at 1.3 times the
  probe's p99. p99 finality is under 150 ms in that run, and about at that limit in the short ones.
- The rate ends near 225,000 orders/s, where the links allow 300,000 and the verifiers 330,000. Each block waits for the batches of the
  most starved host, blocks then lag, and congestion control limits the busiest lanes.
- Distant validators cost the rest more than a tenth. A quorum needs nearly all the others, which also take over their checks. In this
  run, which began seconds after the delay, the distant ones also fell behind and fetched 35 MB/s from each of the others.

Where the time goes at 150,000 orders/s in the `cascade` run, as means in ms (`tuvalo_stage_seconds`):

| Batch to promise | Proposal to batches held | Log sync | Proposal to final, those two included | Final to last verdict | Execution after that | Result signatures |
|---|---|---|---|---|---|---|
| 5.6 | 7.7 | 5.2 | 25 | 12 | 2.9; 99% of blocks were executed speculatively | 3.4 |

**Processor time** in that run is 327 vCPUs on validators' and verifiers' hosts, or 2.2 ms per order. The checks themselves,
7.8 per order at 195 µs each, are 228 vCPUs, so the total is 1.43 times that floor. Tuvalo's own processes are 1.27 times it. On a validator
the rest is: peer network 0.52 vCPUs, core 0.33, decryption and settlement 0.33, speculation 0.29, dispatch 0.25, snapshot copy 0.23,
execution 0.19, ingress 0.17, log 0.14, archive 0.13, tunnel and kernel 1.4. A validator uses up to 1.0 GB of memory.

**Overload.** Offered 450,000 orders/s for 6 s, the cluster finalized 194,000-271,000 a second in 4-14 blocks, refused the rest before
pre-confirmation, dropped nothing and used 1.2 GB. It took 68% of cancels, which alone nearly fill it, and 36% of other orders. From 1 s after the load
fell it refused nothing, at a pre-confirmation p99 of 23.

## Faults

**Fault audit.** 7 validators with verifiers on one machine, the `cascade` profile at 3,000 orders/s with periods of 25,000 and 30,000, two runs of 8 and 7 minutes.
They had over 280 faults: kills, of all nodes too, pauses, cut and slow links, partitions, and old and empty disks. `tuvalo-audit` found no violation among
4,710,000 orders: 2,976,954 were finalized, 1,705,345 refused, 27,701 explicitly dropped (9,855 after a pre-confirmation), and none unresolved.
7,075 executed after a later order of their trader, which a refusal during a failover permits.

The rest of this section was measured with release 0.2.0.

**Fifteen minutes of faults.** 21 validators and 42 verifier hosts, the `cascade` profile at 60,000 orders/s with six peaks
of 150,000, across 20 epochs. 48 faults, 33 of them overlapping, hit validators, verifiers and the observer: kills, pauses,
partitions (one way too), slow disks, packet loss, clock skew, old and empty disks, and power loss on one host, on seven and on
all. The chain resumed each time once the processes were started again. `tuvalo-audit` found no violation among 63,000,000
orders: 60,032,137 were finalized, 2,859,355 refused, 108,508 explicitly dropped (39,348 of them after a pre-confirmation), and
none unresolved. No final block broke a promise. 97% of pre-confirmed orders were saved within 3 blocks, and all within 26.
17,933 executed after a later order of their trader. Losing 33% of stake at 150,000 orders/s stopped results for about 5 s.

**Leader faults.** 21 validators of equal stake, 21 faults per kind at random moments around the leader's turn, none refused or
dropped. Each cell has the median and the longest block gap, the longest for a fault before the leader's round, then the worst
2 s of pre-confirmation p99, in ms.

| Fault | Separate hosts, 10,000 orders/s | One idle 32-vCPU machine, 3,000 orders/s | One shared 32-vCPU machine, 3,000 orders/s |
|---|---|---|---|
| None | 57, 66; 24 | 53, 58; 10 | 63, 75; 31 |
| Killed | 65, 91, 65; 58 | 55, 67, 56; 9 | 78, 108, 66; 77 |
| Paused | 73, 96, 79; 30 | 66, 87, 68; 23 | 76, 110, 106; 63 |
| Cut off | | 62-71, 94, 72; 11-28 (three runs) | 90, 151, 136; 119 |
| Slow processor | | 71, 102, 72; 126 | 81, 119, 119; 198 |
| Link capped at 1-8 Mbit/s | | 90, 107, 99; 129 | 97, 149, 149; 154 |
| Six consecutive leaders down, blocks in each second | 19-20 | 20 or more | 16-21 |

With no fault, none of 1,200 to 2,400 rounds timed out on either machine, nor any in the `cascade` run. On separate hosts the
slowest order of a trader whose validator failed was pre-confirmed elsewhere after 46-115 ms for a kill and 107-141 ms for a
pause. A validator that is slow but answers keeps its traders for 200 ms. When six paused validators resumed together, blocks
stopped for 0.3-0.6 s.

**Partitions.** 21 validators on one 8-vCPU host at 200 orders/s: a new block was readable 0.9-1.8 s after a partition of 5 s,
and 1.3 s after one of 10 minutes. On 20 vCPUs it took 0.5-1.2 and 0.7 s.

**Large state.** 21 validators on separate hosts with no verifiers, 400,000 accounts, 1.1M resting orders, a 140 MB snapshot
every 10 s, 25,000 orders/s. A validator voted again after 4.5-5.6 s on an empty disk, and 4.1 s on its own. The median second's
p99 was 31 ms for pre-confirmation and 114 for finality, and 37 and 116 while a validator returned. Each snapshot has one or
two seconds of 70-110 and 160-205. They disappear when snapshots are written to memory, and are rarer with a larger
`snapshot_blocks`.

| History, with that state (2 validators, proof `none`, medians of ten) | Snapshot | Time to vote | Memory |
|---|---|---|---|
| 5M stealth outputs | 133.5 MB | 4.9 s | 1.18 GB |
| 50M | 134.1 MB | 4.6 s | 1.16 GB |

**Soak.** One hour on one 8-vCPU host, 4 validators, 4,000 orders/s, 200 traders and 20 markets: 1.4 / 4.9 and 38 / 66, nothing
refused. Per five minutes, the median second's pre-confirmation p99 was 3.3-5.5 ms. A validator had 60-71 file descriptors
throughout. Its peak memory went from 67 to 72 MiB; 2.9 MB of that is the evidence window, which is full after an hour. It
wrote 8,103 MiB of bodies and held at most 122 under a cap of 128.

**Simulator.** All 100,800 whole-node seeds from 3,000,000 on pass (`make simulate SEED=3000000 COUNT=100800`; about 17
core-hours).

## Other sizes

Hosts as above, equal stakes.

| Validators | Hosts | Orders/s | Pre-confirmation | Finality | Blocks/s |
|---|---|---|---|---|---|
| 4 † | 4, and 16 verifiers | 100,000 | 5.8 / 18 | 55 / 90 | 20.0 |
| 4 † | 4, and 16 verifiers | 150,000 | 8.4 / 82; 18-20 after the first 3 s | 81 / 342; 104-113 | 19.6 |
| 21, release 0.2.0 | 21 | 10,000 | 9.0 / 21 | 57 / 87 | 20.0 |
| 21, unequal stakes, release 0.2.0 | 21 | 50,000 | 12 / 29 | 80 / 116 | 19.9 |
| 50, release 0.2.0 | 50 | 25,000 | 18 / 52 | 94 / 149 | 19.9 |
| 100, release 0.2.0 | 84 | 10,000 | 40 / 188 | 163 / 299 | 16.8 |
| 100, proof `none` | 34 | 10,000 | 52 / 155 | 216 / 375 | 11.8 |

With the `groth16` profile and 4 validators, 32 verifier vCPUs finalized 18,600 orders/s and 128 finalized 75,800, which is
proportional. †

## One machine

`tuvalo bench` for 10 s on a 32-vCPU EPYC virtual machine **without** AVX-512 IFMA that ran nothing else, three runs of
each version, alternating. The baseline is the first commit that did the main job, `9bd9770`.

| Validators | Offered, orders/s | Finalized, orders/s | Pre-confirmation | Finality | The baseline |
|---|---|---|---|---|---|
| 21 | 4,000 | All | 2.8-2.9 / 9.0-9.3 | 45 / 71-72 | All; 2.3-2.4 / 8.0-8.7; 47-48 / 73-74 |
| 21 | 10,000 | 8,750-9,020; the rest refused | 29-31 / ∞ | 354-393 / ∞ | 1,560-2,100; 40% dropped |
| 4 | 20,000 | All | 1.4-1.5 / 3.7-3.9 | 35 / 60 | All; 2.2 / 4.9-5.0; 39 / 64-65 |
| 4 | 40,000 | All | 2.0-2.1 / 5.6-6.0 | 53-57 / 97-100 | 18,400-29,400; 19-37% dropped |

Against release 0.2.0 on another such machine, three alternating runs, 21 validators at 8,000 orders/s took 5.8-8.2 / 24-29 and 76-98 / 137-179,
where 0.2.0 took 8.4-11 / 26-31 and 104-167 / 198-276. The highest rates are equal: 8,600-9,600 with 21 validators, and 45,000-50,000 with 4. Past
that rate the median pre-confirmation takes twice as long as with 0.2.0, because batches are further apart.

Side by side on one 8-vCPU Zen 5 host per column, loopback, clients included, 5 or 6 s each. libhotstuff and BFT-SMaRt order 448-byte
requests in a closed loop with a fixed leader; they check no client signature, execute nothing and write nothing to disk.
Tuvalo, with proof `none`, signs, encrypts, checks every signature on a third of stake, executes, settles and syncs. †

| System | 4 nodes: orders/s at p50 / p99 | 21 nodes |
|---|---|---|
| Tuvalo, to finality | 60,000 at 52-60 / 88-111; of 100,000 offered, 69,000, 97,000 and all, at 90 / 208; 65,000-82,000 when offered more | 5,000 at 169 / 322; 9,500-13,000 when offered more |
| Tuvalo, to pre-confirmation | 60,000 at 3.4-4.1 / 24-25; 100,000 at 8.1 / 77 | 5,000 at 47 / 155 |
| libhotstuff, four client processes | 52,000 at 19 / 24; 103,000 at 78 / 96; 127,000 at 251 / 320 | 10,300 at 98 / 124; 18,600 at 430 / 522; 20,400 on another host |
| BFT-SMaRt | 17,000 at 9 / 22; 42,000 at 56 / 140 | 900 at 401 / 609; 4,200 on another host |

So Tuvalo's best rate is 2.4 to 3 times BFT-SMaRt's, and 0.6 to 0.8 times libhotstuff's. Its 50 ms blocks make finality slower than
both at low rates.

## Components

One core or loopback on a 32-vCPU EPYC virtual machine that had other work, so ranges are wide. The exchange, statement
and observer rows were measured with release 0.1.0, and the others with 0.2.0.

| What | Figure | Method |
|---|---|---|
| Exchange on the outside matching corpus, margin on | 7.3-7.8M events/s; liquibook, without margin, 3.3-4.1M | `tuvalo replay`, medians of 15 alternating runs |
| Exchange in a 40,000-account cascade, 20,000 liquidations | 1.6-2.5M events/s; worst block 14-20 ms | `trace_bench`, release 0.4.0, busy machine |
| Worst block of 22,000 liquidations, without orders | 5-8 ms | `exchange_bench`, release 0.4.0, busy machine |
| Exchange with 400,000 accounts and 1.1M orders | 0.72-0.88 µs per action, against 0.52-0.79 at a tenth; 748 MiB | `exchange_bench` |
| A sweep of 40,000 orders; a cancel-all of 10,000 | 22-27 ms; 1 ms | `exchange_bench` |
| Open an envelope; sign; verify; stealth output | 0.6-0.8; 19-22; 36; 28 µs | `crypto_bench` |
| Sign; verify; stealth output, eight at a time with AVX-512 IFMA | 2.3; 7.7; 2.6 µs | `crypto_bench` |
| A statement of 10,000 trades among 50M outputs | 1.2-4.1 s with a warm cache, 7-12 s cold; a key exchange per output would take 43 minutes | `statement_bench` |
| An observer following | 670,000-840,000 orders/s; 410,000-570,000 in a cascade | `observer_bench`, synthetic blocks |
| Verify a signature of a frequent key, in a large call; alone | 2.5; 25 µs | `crypto_bench`, release 0.3.0 |
| C++ SDK | 50,000 orders/s, all saved, on 1.3 cores; one order pre-confirmed in 2.3 ms; a burst of 10,000 in 95 ms with 3 signing threads | `gateway_bench`, 4 validators, proof `none` |
| Gateway | Adds 1.5 / 9.2 ms at 5,000 orders/s, against a target of 1 ms at p99; one order 3.9 ms; a burst of 10,000 in 901 ms | The same |
| TypeScript SDK | One order 5.4 / 15 ms; a burst of 10,000 at 1,500-1,600 orders/s, or 5,700-6,200 with 4 threads | `sdk/typescript/bench/latency.js` |

## Sizing

| Resource | Per validator, with 21 of them |
|---|---|
| Processor type | AVX-512 IFMA. Without it a cascade's settlement takes 4 core-seconds, and delays results by a second or more |
| Verification | 0.37 checks per order, 110 µs each on an idle core and about 195 µs on a shared vCPU. Keep it under 60% busy: 18 shared vCPUs for 150,000 orders/s |
| The validator itself | 8 vCPUs that verification does not share; it uses about half at 150,000 orders/s |
| Network | 450 bytes per order each way, plus 110 out to verifiers: 71 MB/s in and 89 MB/s out at 150,000 orders/s |
| Disk | 450 bytes per order written and synced, up to `max_body_bytes`; 163 bytes per stealth output, kept for ever |
| Memory | Three times the state, plus about 1 GB, plus up to `lanes.max_pool_bytes` while catching up. Keep it resident: memory that a hypervisor has taken back doubles the log's sync time |
