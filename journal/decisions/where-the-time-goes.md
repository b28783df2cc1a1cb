# Where the time goes

`scripts/measure-hosts` made every table here. Latencies are p50 / p99 in ms.

**Set-up.** 21 validators with stakes from 3 to 10, and 6 load hosts, one of them with an observer. Each is an 8-vCPU virtual machine on shared
servers, and its link is a single-threaded user-space tunnel. 40,000 traders on 64 direct clients, 120 markets, requote bursts, synced disks, runs of 12 s.
**The proof profile is `none`**, and there are no verifier hosts. No run and no host was left out.

## Before bundles

One machine cannot answer these questions: 32 cores do not carry 21 validators at 150,000 orders/s, and loopback has no link.

1. How much of a pre-confirmation's p99 is the client, the hosts' network, and the leader's own queues?
2. In which phase of a block do the validators wait, and why is the last one last?
3. What breaks first at 250,000 and at 400,000 orders/s?

All hosts were AMD EPYC family 25 model 17, with IFMA. **They were the noisiest so far.** Under load the median host lost 0.9-2.0 of its 8 vCPUs to
other tenants, and the worst 5.2-5.7, against 0.1 and 0.8 when idle. "Main" is the commit that added the block events, whose `preconfirmed` still waits for priority.
The *probe* has the same sockets, bytes and bursts, and no cryptography, execution or disk. The *bare round trip* is a UDP echo between load hosts and validators during the run.

| In the order run | Pre-confirmation, with priority | Finality | Bare round trip | Blocks/s | Refused |
|---|---|---|---|---|---|
| Main, 150,000/s, on fresh hosts | 94 / 647 | 446 / 1,245 | 17 / 186 | 6.3 | 0 |
| The same with a profiler on five hosts | 72 / ∞ | 330 / ∞ | 12 / 144 | 9.2 | 9% |
| Release 0.5.0 | 34 / 279 | 266 / 786 | 9.7 / 136 | 10.0 | 0 |
| Probe | 19 / 185 | 96 / 314 | 5.8 / 79 | | |
| Main, with every socket call traced | 46 / 362 | 309 / 770 | 9.0 / 126 | 8.7 | 0 |
| Release 0.5.0 | 43 / 506 | 322 / 913 | 7.9 / 159 | 8.4 | 0 |
| **Main** (the run detailed below) | **32 / 373** | **223 / 709** | 8.0 / 186 | 11.8 | 0 |
| Main, clients send at most every 1.5 ms | 31 / 295 | 246 / 721 | 6.7 / 132 | 10.7 | 0 |
| Main, 250,000/s | 160 / ∞ | 434 / ∞ | 7.3 / 135 | 9.9 | 34% |
| Main, 400,000/s | ∞ / ∞ | ∞ / ∞ | 8.8 / 144 | 10.3 | 60% |
| Probe | 16 / 125 | 82 / 490 | 4.3 / 86 | | |

### The time beside the limit

| | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Pre-confirmation, with priority | 32 / 373 | 16-19 / 125-185 with today's bytes; 4.3-5.1 / 31-36 idle | The probe on the same hosts |
| First promise | Not reported by this build | 6.5-8.9 / 82-131 with today's bytes; 4.5-7.5 / 45-81 with bundles; 2.9-3.7 / 21 idle | The probe. **These hosts miss 15 ms when idle** |
| Finality | 223 / 709 | 82-96 / 314-490 with today's bytes; 47-48 / 98-100 idle | The probe: half a slot of 50 ms, then seven one-way trips |
| Rate | 153,000-162,000/s under overload | About 240,000/s evenly | A leader receives 480 bytes per order from clients and 310 from peers. The median host's best 20 ms carried 190 MB/s |
| A validator's processor time per order | 17 µs, and 7 in the tunnel | About 5 µs | Measured parts that no design removes: 4.2 for signatures and 0.75 for one execution |

### Phases of a block

Time since the leader's cutoff, for the median / the 99th percentile of 138 blocks.

| Phase | Half of the validators | 90% | The last |
|---|---|---|---|
| Parent certified (leader) | 30 / 129 | | |
| Payload built (leader) | 36 / 156 | | |
| Proposal received | 49 / 169 | 67 / 177 | 107 / 571 |
| Every batch held | 77 / 234 | 101 / 255 | 131 / 375 |
| Log and witnesses synced | 85 / 236 | 117 / 264 | 129 / 273 |
| Final | 122 / 266 | 164 / 326 | 240 / 787 |
| Every verdict | 124 / 267 | 176 / 476 | 254 / 792 |
| Executed | 125 / 272 | 214 / 563 | 393 / 817 |
| Result certified | 127 / 273 | 217 / 563 | 397 / 817 |

A validator that learns of a block's finality first logs no earlier phase, so the last column's middle rows are too low.

### Single requests

From the traced run, per socket write: p50 / p90 / p99.

| Leg | ms |
|---|---|
| Intended time to the client's write | 0.3 / - / 25 |
| Client's write to the leader's read | 7.0 / 48 / 138 |
| Of that, after the leader's kernel had the bytes | 0.15 / 2.7 / 16 |
| Leader's write to the client's read | 4.0 / 22 / 69 |
| Between two validators that each lost under one vCPU | 1.3 / 2.7 / 6.1 |
| Between other validators | 4.6 / 23 / 76 |
| From the best load host to such a quiet validator; from the worst | 1.3 / 3.4 / 8.1; 21 / 52 / 80 |

### Computing, sending, disk and waiting

| Of a validator host's 8 vCPUs | Median | 90th percentile | Highest |
|---|---|---|---|
| Computing, in user code | 1.8 | 2.4 | 2.7 |
| Kernel and interrupts, two thirds of it the tunnel's sending and receiving | 1.45 | 1.7 | 1.75 |
| Stolen | 1.2 | 4.1 | 4.9 |
| Idle with disk I/O pending | 0.08 | 0.11 | 0.35 |
| Idle | 2.9 | 4.7 | 5.3 |
| Share of time that the disk is busy, at 72 MB/s | 29% | 57% | 73% |

| Threads, mean of the validators | Running, µs per order | Waiting for a vCPU, µs per order |
|---|---|---|
| The tunnel and kernel workers | 6.7 | 12.7 |
| `verification`, `dispatch` | 4.2, 1.6 | 4.9, 0.8 |
| `peer`, `core`, `ingress` | 2.5, 2.0, 1.8 | 1.6, 1.1, 1.8 |
| `speculation`, `replica`, `execution`, `compute` | 1.0, 0.8, 0.75, 0.9 | 0.6, 0.4, 0.3, 2.1 |
| `archive`, `log` | 0.8, 0.6 | 0.4, 0.4 |

No thread was more than 40% busy. **The machines mostly waited, for messages.** Of the 127 ms from a cutoff to a result, 30 were the wait for the previous round, 13 the
proposal's trip, 28 the wait for batches and 37 the two rounds of votes. The disk took 8, and the leader's own work and execution together 7.

### Why the last ones were last

- **A slower machine.** Hosts 5, 15 and 18 lost 4.7, 4.9 and 3.3 vCPUs, and were last to certify 127 of 138 blocks. They had less work than the mean: 2,300-4,600 orders/s against 7,100.
- **Waiting for others.** A vote needs the last batch of every lane and every relay, so the slowest of 21 hosts delays the median voter. A round then takes longer than its slot of 50 ms.
- **The slowest 1% of requests** come from a starved load host, whose bare round trip was 49 / 260, or wait for a starved leader's cutoff.
- **At 250,000 and 400,000 the links break first.** Bytes per validator stay at 60 MB/s each way, no thread saturates, and lanes ration. Refused orders still cost the leaders their bytes.

**Wrong guesses.** We expected the leaders' lock and the 16-18 ms wait for lanes to be the largest terms. The wait for lanes after the parent's certificate was 4 ms,
and nine tenths of a request's trip passed before the leader's kernel had it.
# Where the time goes

## Questions for the first run on separate hosts

One machine cannot answer these: its 32 cores do not carry 21 validators at 150,000 orders/s, and its loopback has no link.

1. At 150,000 orders/s, how much of a pre-confirmation's p99 is the client, the hosts' network, and the leader's own queues?
2. In which phase of a block do the validators wait, and why is the last one last?
3. What breaks first at 250,000 and at 400,000 orders/s?

## With bundles

Questions for the second run. The answers depend on the hosts' queues and stalls, which one machine lacks.

1. Which batch does a voter get last: a slow lane's, a relay's or the leader's?
2. Which of these shortens a round: avoiding slow relays, no relays, a longer or shorter wait before carrying, fewer witnesses, earlier fetches?
3. Do a third leader, no hedge or another packet interval lower the pre-confirmation's p99?
4. How long is the ingress lock held and awaited, and do fewer threads help?

Questions for the third run: do fewer batches, skipping starved leaders or a shorter hold of the ingress lock help, at 150,000 and at 300,000 orders/s?

Questions for the fourth run: how do release 0.5.0, the probe and the new build compare in turn, also with single orders, a cascade, 400,000 orders/s and killed leaders? Does the audit pass?

Questions for the fifth run: the same, now that a validator that is behind sends its direct clients away. Do the refusals end?
