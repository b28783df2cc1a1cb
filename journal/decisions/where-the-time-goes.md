# Where the time goes

`scripts/measure-hosts` made every table here. Latencies are p50 / p99 in ms.

**Set-up.** 21 validators with stakes from 3 to 10, and 6 load hosts, one of them with an observer. Each is an 8-vCPU virtual machine on shared
servers, and its link is a single-threaded user-space tunnel. 40,000 traders on 64 direct clients, 120 markets, requote bursts, synced disks, runs of 12 to 15 s.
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

Four more sets of hosts followed, each with its questions written first. [slow-hosts.md](slow-hosts.md) has the answers of the first three.

| Set | Questions |
|---|---|
| 2 | Which batch does a voter get last? Do other relays, waits, fetches, leaders or packet intervals help? How long is the ingress lock held? |
| 3 | Do fewer batches, skipping starved leaders or a shorter hold of that lock help, at 150,000 and 300,000 orders/s? |
| 4 | How do release 0.5.0, the probe and the new build compare in turn, also with single orders, a cascade, 400,000 orders/s and killed leaders? Does the audit pass? |
| 5 | The same, once a validator that is behind sends its direct clients away. Do the refusals end? |

This is set 5: the same processors as before. The median host lost 0.6-1.3 vCPUs and the worst 2.4-4.3, mostly a load host. "New" has bundles, heartbeats and the changes of
[slow-hosts.md](slow-hosts.md), and also the longer batch intervals that were then removed. Its latencies include bundling and signing. The probe uses bundles and 1 ms between packets.
Three runs without the last change are in that file.

| In the order run, at 150,000/s unless stated | First promise | With priority | Finality | Bare round trip | Blocks/s | Refused; dropped |
|---|---|---|---|---|---|---|
| **New** | **7.0 / 67** | 12 / 84 | 89 / 208 | 4.9 / 58 | 19.9 | 0 |
| New, `--max-bundle-size 1` | 9.9 / 91 | 22 / 161 | 112 / 315 | 5.1 / 74 | 19.4 | 0 |
| Release 0.5.0 | | 17 / 180 | 114 / 377 | 4.3 / 73 | 18.9 | 0 |
| Probe | 3.2 / 37 | 4.6 / 61 | 46 / 160 | 2.6 / 34 | | |
| **New** (the run detailed below) | **4.7 / 53** | 7.5 / 72 | 82 / 242 | 3.4 / 52 | 19.9 | 0 |
| New, 400,000/s | 20 / ∞ | 58 / ∞ | 244 / ∞ | 6.4 / 44 | 14.9 | 8.1%; 0 |
| Release 0.5.0 | | 15 / 132 | 112 / 266 | 3.9 / 39 | 18.9 | 0 |
| New, a cascade of 20,030 liquidations; `check --strict` passed | 5.6 / 26 | 11 / 94 | 98 / 346 | 3.6 / 36 | 19.8 | 0 |
| Probe | 3.5 / 33 | 6.0 / 307 | 55 / 547 | 2.4 / 58 | | |
| Release 0.5.0 | | 22 / 183 | 171 / 459 | 6.0 / 78 | 15.5 | 0 |
| **New** | **4.8 / 29** | 7.3 / 62 | 79 / 184 | 3.8 / 35 | 19.9 | 0 |
| New, 400,000/s | 12 / 136 | 35 / 203 | 187 / 537 | 5.3 / 69 | 16.1 | 0.14%; 167 |
| Probe | 3.1 / 21 | 4.7 / 38 | 50 / 250 | 2.5 / 38 | | |

**The targets of 15 ms and 150 ms are missed, and so is 400,000 orders/s.** Of the other three runs at that rate with some or all of the changes, one on set 3 refused nothing at 18.4 blocks/s, and two on set 4 refused 7% and 11%.

### The time beside the limit

| At 150,000/s | New | Release 0.5.0 | Limit | How the limit is counted |
|---|---|---|---|---|
| First promise, p99 | 67, 53, 29 | | 37, 33, 21 | The next run of the probe. The ratios are 1.8, 1.6 and 1.4 |
| Finality, p50 | 79-89 | 112-171 | 46-55 | The probe |
| Processor time per order, µs | 15; 9.9 at 400,000/s | 17 | About 3 | One check of each signature, and one execution |
| Bytes from peers per order | 162-165; 298 with single orders | 316-325 | 150 | The action, a sixth of a bundle's 160 bytes, and the proof for 15 of 21 validators |
| Cancels overtaken by an action sent 5 ms later | 0.9-1.9%; resting orders' 0.5-1.0% | 12-19% | | |

### Phases of a block

Time since the leader's cutoff, for the median / the 99th percentile of 295 blocks.

| Phase | Half of the validators | 90% | The last |
|---|---|---|---|
| Parent certified (leader) | 0 / 25 | | |
| Payload built (leader) | 11 / 40 | | |
| Proposal received | 14 / 44 | 17 / 51 | 25 / 120 |
| Every batch held | 15 / 54 | 19 / 69 | 28 / 135 |
| Log and witnesses synced | 19 / 64 | 29 / 79 | 43 / 135 |
| Final | 32 / 83 | 38 / 98 | 51 / 214 |
| Every verdict | 36 / 84 | 41 / 104 | 52 / 224 |
| Executed | 36 / 84 | 45 / 152 | 72 / 340 |
| Result certified | 38 / 88 | 46 / 153 | 73 / 341 |

### Single requests

| Load host | Stolen vCPUs | Bare round trip | Its clients' first promise |
|---|---|---|---|
| 22 | 0.1 | 2.2 / 24 | 3.4 / 10 |
| 21, with the busiest trader | 0.6 | 2.8 / 20 | 4.4 / 12 |
| 23 | 1.1 | 3.3 / 25 | 4.6 / 15 |
| 25 | 1.1 | 3.8 / 35 | 5.2 / 30 |
| 24 | 1.4 | 3.9 / 30 | 5.4 / 29 |
| 26 | 3.8 | 14 / 90 | 19 / 101 |

A promise's p99 can be below the echo's, because a client asks two leaders, and after 5 ms a third.

### Computing, sending, disk and waiting

| Of the median validator host's 8 vCPUs | 150,000/s | 400,000/s |
|---|---|---|
| Computing, in user code | 1.7 | 3.3 |
| Kernel and interrupts, two thirds of it the tunnel's sending and receiving | 1.4 | 1.6 |
| Stolen | 0.6 | 0.9 |
| Idle with disk I/O pending | 0.06 | 0.10 |
| Idle | 4.4 | 1.9 |
| Share of time that the disk is busy | 19%, at 66 MB/s | 45%, at 164 MB/s |

| Threads, mean of the validators, µs per order | Running at 150,000/s | Running at 400,000/s | Waiting for a vCPU at 400,000/s |
|---|---|---|---|
| The tunnel and kernel workers | 6.9 | 2.7 | 5.0 |
| `peer`, `core`, `ingress` | 2.3, 2.0, 1.6 | 1.1, 0.65, 0.8 | 1.1, 0.7, 1.1 |
| `verification`, `dispatch` | 1.75, 1.25 | 1.5, 0.8 | 4.6, 0.5 |
| `speculation`, `replica`, `execution`, `compute` | 1.3, 0.85, 0.8, 1.6 | 0.9, 0.85, 0.9, 1.3 | 0.5, 0.35, 0.5, 2.7 |
| `archive`, `log` | 0.5, 0.6 | 0.45, 0.4 | 0.3, 0.3 |

At 150,000 the validators still mostly wait: 11 ms for lanes, 4 for the proposal and its batches, 4 for the disk, 13 for votes and 6 for verdicts and result signatures.

### Why the last ones were last, and what stands in the way

- **The pre-confirmation's p99 is that of the most starved load host.** Host 26 sent 11% of the orders. Validators cannot change that. The clients can only use less of their host:
  they take 1.2 vCPUs on each, whether it sends 16,000 or 44,000 orders/s, because the cost is per packet. Their user code takes 1.0, and the probe's 0.15. On one starved host the bare round trip's median was 9 ms beside the probe and 23 beside the clients.
- **The last validators are slower machines.** Hosts 0, 4, 16 and 10 were last for 227 of 295 blocks. Three of them lost 1.3-2.0 vCPUs, and 0 and 10 also had two to three times the mean lane's orders.
- **The leader waits its full 10 ms for lanes in most blocks,** because some ingress is slow. Waiting less only moves the wait to the voters.
- **At 400,000 the processors break first.** A round takes over 50 ms, execution is 63 ms behind on the median validator and 920 on the worst, and lanes refuse at their bounds. Each block is
  executed three times, by `speculation`, `execution` and `replica`, which is 2.7 of the 9.9 µs. Every validator also hashes and logs the padded form, about 410 bytes per order on disk for 153 received.
  The largest function, `exchange::apply_action`, has about 6% of the time.
- **A client's profile is flat.** With 11 clients and 25,000 orders/s on one loaded machine, in one run: 12% of the samples were in `send`, 11% in verifying promises, 10% in `epoll_wait`, 3% in signing
  and 2% in sealing. All but the last two follow the packet count, so the next gain is in fewer packets, and not in faster code.

## Set 6: questions

One machine cannot show what a packet costs on a tunnelled link, nor how hosts that lose their vCPUs react. With switches that change every 2 s:

1. Does a client that asks the second leader only after a delay, or that defers its envelopes, get a lower p99 from its fewer packets?
2. Do three batches per block in place of five or more shorten a block?
3. Do threads that poll for 300 µs before they sleep, or a lower priority for execution and verification, shorten a promise?

Set 7 asks the same of what set 6 left open: batches that wait by their size, deferred envelopes and two sets of priorities. It adds shorter packet intervals, an earlier hedge and fewer verdict reports.

Set 8 asks how the finished build, release 0.5.0 and the probe compare in turn, and what a cascade, 400,000 orders/s, killed leaders and 40,000 light clients do to it.

## With fewer batches and priorities

This is set 8, at commit `304aeea7`. [block-costs.md](block-costs.md) has the answers of sets 6 and 7. The hosts were AMD EPYC family 26 model 2 with IFMA, and quieter than set 5, so **only rows of this table compare**.
The probe ran with 1 and 2 ms between packets. Its row has the one with the lower p99, and the other's p99 in brackets.

| In the order run, at 150,000/s unless stated | First promise | With priority | Finality | Bare round trip | Blocks/s | Refused; dropped | Stolen vCPUs, median / worst |
|---|---|---|---|---|---|---|---|
| **New** | **3.9 / 17.7** | 5.9 / 70 | 73 / 198 | 2.7 / 18 | 19.9 | 441; 0 | 0.8 / 2.8 |
| New, `--max-bundle-size 1` | 5.1 / 110 | 9.0 / 163 | 91 / 438 | 3.0 / 56 | 19.3 | 4,548; 0 | 0.6 / 4.1 |
| Probe | 2.6 / 7.8 (8.2) | 3.2 / 19 | 41 / 81 | 2.2 / 12 | | | 0.3 / 1.6 |
| Release 0.5.0 | | 9.2 / 94 | 92 / 241 | 2.9 / 30 | 19.5 | 0 | 0.7 / 2.5 |
| **New** (the run detailed below) | **3.9 / 11.5** | 5.2 / 40 | 68 / 129 | 2.6 / 13 | 20.0 | 0 | 0.6 / 2.1 |
| New, 400,000/s (detailed below) | 6.7 / 49 | 12.5 / 121 | 111 / 383 | 3.1 / 18 | 19.4 | 0.11%; 0 | 0.4 / 2.8 |
| Probe | 3.0 / 15.3 (31) | 3.7 / 25 | 41 / 76 | 2.3 / 25 | | | 0.3 / 2.1 |
| Release 0.5.0 | | 12.3 / 130 | 121 / 422 | 3.3 / 30 | 18.1 | 0 | 1.0 / 3.8 |
| **New** | **4.6 / 18.2** | 7.5 / 67 | 79 / 167 | 3.4 / 25 | 19.9 | 0 | 1.3 / 3.3 |
| New, 400,000/s | 10.1 / 172 | 27 / 205 | 148 / 823 | 4.6 / 46 | 17.5 | 0.34%; 0 | 0.7 / 3.9 |
| Probe | 3.0 / 14.1 (17) | 4.0 / 43 | 45 / 97 | 2.6 / 25 | | | 0.5 / 3.4 |
| Release 0.5.0 | | 12.6 / 137 | 100 / 362 | 4.2 / 46 | 19.1 | 0 | 1.2 / 3.1 |
| New, a cascade of 20,048 liquidations; `check --strict` passed | 5.3 / 25 | 7.9 / 65 | 89 / 232 | 3.5 / 27 | 19.9 | 0 | 0.9 / 3.7 |
| New, each of 21 validators of equal stake killed once in 78 s | 4.6 / 28 | 6.9 / 73 | 79 / 208 | 3.4 / 32 | 20.0 | 0 | 0.9 / 3.9 |
| New, 40,000 clients, all but 50 of them light | 10.9 / ∞ | 17.5 / ∞ | 103 / ∞ | 6.4 / 63 | 19.9 | 0.10%; 1.1% | 1.1 / 4.6 |

**The targets of 15 ms and 150 ms hold in one run of three.** The ratios to the next probe are 2.3, 0.75 and 1.3. The first run refused 441 orders as `overloaded`, which no run of release 0.5.0 did. We did not trace that.
In each of the three runs the first promise's p99 was below that of a bare round trip at the same time.

The kills left block gaps of 71-157 ms, with a median of 97. The longest wait for a promise at a kill was 34 ms in the median and 290 at most, and the worst 2 s had a p99 of 117.
With 40,000 clients the generator's own lag had a p99 of 795 ms, so that row shows the load hosts' limit and perhaps not the chain's. No pre-confirmed order was dropped in any run.

| At 150,000/s | New | Release 0.5.0 |
|---|---|---|
| A validator's processor time per order, µs | 10.9-11.7; 7.8-8.0 at 400,000/s | 14.1-14.4 |
| Bytes from peers per order | 157-160 | 313-318 |
| Cancels overtaken by an action sent 5 ms later | 0.4-1.3%; resting orders' 0.08-0.8% | 7.6-12% |

| Time since the cutoff, for the median / the 99th percentile block | Half of the validators | The last | Half, at 400,000/s | The last, at 400,000/s |
|---|---|---|---|---|
| Payload built (leader) | 8.6 / 14 | | 12.5 / 44 | |
| Proposal received | 11 / 21 | 17 / 69 | 17 / 62 | 27 / 91 |
| Every batch held | 12 / 36 | 18 / 70 | 20 / 71 | 31 / 90 |
| Log and witnesses synced | 15 / 45 | 30 / 68 | 28 / 89 | 53 / 141 |
| Final | 25 / 56 | 37 / 89 | 43 / 116 | 65 / 175 |
| Every verdict | 27 / 57 | 38 / 89 | 46 / 117 | 67 / 184 |
| Executed | 28 / 58 | 42 / 133 | 52 / 145 | 162 / 635 |
| Result certified | 30 / 59 | 43 / 134 | 55 / 146 | 164 / 636 |

| Threads, µs per order | 150,000/s | 400,000/s |
|---|---|---|
| The tunnel and kernel workers | 6.6 | 3.0 |
| `peer`, `core`, `ingress` | 1.9, 1.5, 1.3 | 1.0, 0.66, 0.74 |
| `verification`, `dispatch` | 0.96, 0.96 | 0.96, 0.71 |
| `execution`, `replica`, `compute` | 0.73, 0.64, 1.8 | 0.70, 0.60, 1.4 |
| `log`, `archive` | 0.50, 0.32 | 0.41, 0.37 |

| Of the median validator host's 8 vCPUs | User code | Kernel | Stolen | Idle | Disk busy |
|---|---|---|---|---|---|
| 150,000/s | 1.2 | 1.3 | 0.7 | 4.8 | 20% |
| 400,000/s | 2.4 | 1.7 | 0.3 | 3.5 | 35% |

The last validators were again the starved ones. At 400,000/s host 9 lost 2.8 vCPUs and was last for 215 of 285 blocks. A load host's clients take 1.0 vCPU, a quarter of it in the kernel, and its tunnel as much again.

## The headline set-up: questions

No earlier set had verifier hosts, so the `standard` proof has never run at this rate. It needs about 210 cores for its checks alone, which no single machine here has.

1. Set 9, with two verifier hosts for each validator: is 150,000 orders/s carried, and what do the checks add to finality and to refusals? Where do the worst 2 s under kills and 40,000 clients stand?
2. Set 10: how do the finished release, release 0.5.0 and the probe compare in turn, in runs of 60 s? Does a run with a power loss on every validator pass `check --strict`?
3. Between them, without verifier hosts: single kills cost 6.5 ms on one machine and up to 225 ms in set 9. What do the slow orders wait for? A traced build answers that for kills and pauses.
4. In set 9 the 40,000 light clients fell into a reconnect storm, which needs starved hosts and real links. Do the changes against it end that storm?

## The headline set-up: answers

[performance.md](../../docs/performance.md) has the release's runs, from set 11. This lists every set. All have 21 validators, 6 load hosts and 150,000 orders/s, with the `standard` proof if they have verifier hosts.

| Set, commit | Verifier hosts; processor family | Runs | First promise | Finality | Refused; dropped |
|---|---|---|---|---|---|
| 9, `5a8b66f9` | 42; 26 | 20 s | 3.9 / 13.4 | 97 / 202 | 0 |
| | | A cascade, 20 s | 3.9 / 14.5 | 84 / 187 | 0 |
| | | The probe | 2.3 / 8.8 | 50 / 151 | |
| | | 21 kills; worst 2 s 84 | 4.2 / 30 | 111 / 221 | 0 |
| | | 40,000 clients | 7.9 / ∞ | 127 / ∞ | 2,760; 35,572 |
| | | A partition, and a power loss on every validator; `check --strict` passed | 5.3 / ∞ | 169 / ∞ | 711,310; 23,730 |
| Traced, the same code | None | 21 kills; worst 2 s 68 | 3.9 / 28 | 84 / 242 | 0 |
| | | 21 pauses; worst 2 s 59 | 3.8 / 22 | 79 / 187 | 0 |
| Traced, with early [changes for faults](promises-through-faults.md) | None | 21 kills; worst 2 s 98 | 6.9 / 47 | 93 / 251 | 408; 0 |
| [C78](../bugs/c78-a-slow-host-starts-a-storm.md)'s | None; 26 | That file has them | | | |
| 10, `020bb504` | 63; 25 | Its reports were lost | | | |
| 11, `bfcffe09` | 63; 26 | Three cascades of 60 s | 4.7-4.8 / 45, 57, 31 | 97-102 / 182-209 | 0 |
| | | The probe after each | 2.8-2.9 / 19, 30, 20 | 44-47 / 86-106 | |
| 12, `8313d4f2` | 63; 25 | The faults of set 11; `check --strict` passed | | | 818,640; 12,765 |

**Set 9 met 15 ms, and set 11 did not.** Their ratios to the probe are 1.5 and 1.6 against 2.4, 1.9 and 1.5. Set 9 had two starved validators, which the chain routes around. Set 11 had starved load hosts, which it cannot:
in its second run the two quietest had a p99 of 10.5 and 13, and three that lost 1.8 to 2.5 vCPUs had 36 to 62. The host of the busiest trader had 161 with 0.8 vCPUs stolen, which was not traced.
The two builds never ran on the same hosts, so **these runs neither show a gain from the changes for faults nor exclude a loss.** Under kills the worst 2 s were 84 ms in set 9 and 358 in set 11, where they were 52 to 303 with no fault.

**The last verdict is now the largest term of finality.** It comes 30 to 33 ms after a block is final, against 2 ms with the proof `none`. I expected the verifiers' queues, which were 60% busy in set 9. Half as many again, 37% busy,
saved only 3 ms, though on other hosts. So the wait is probably for the slowest of a block's checkers and its replacement. That was not traced.

**Mistakes.** Set 10 ran for 32 minutes and gave no figure. Two rounds exceeded one command's time limit, which left a chain running under the later runs, and the load hosts' uncompressed reports exceeded the limit of the copy.
The audits of the fault runs of sets 10 and 11 failed, on a host that lacked the order of registration ([A12](../bugs/a12-audit-assumes-registration-order.md)). Set 11 ran its faults first, and its probes for 28 s. Set 12 repeated that run alone.

20,000 new seeds of the simulator, from 21,000,000, passed on `020bb504`.
