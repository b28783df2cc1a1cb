# One peer thread was the limit, not the links

Set-up: 21 validators of unequal stake on separate 8-vCPU virtual machines, proof `none` and no verifier hosts, 40,000 traders, runs of
7 or 8 s. Latencies are p50 / p99 in ms.

## Problem

I had put the peak of 225,000 orders/s down to the hosts' tunnel. That was wrong. `tuvalo-path-probe` moves the same bytes with no
processing, and carried 300,000 orders/s at 7 / 24 and 400,000 at 9 / 60.

On two new clusters out of two, the first run at 150,000 orders/s also collapsed: 2 blocks/s, promises after 400 ms, 44% refused in the
one that I counted. The next run at the same rate was healthy. During a collapse a bare round trip between the hosts was 6 / 34, so the
queue was ours. The peer thread ran 0.7 of the time and waited for a vCPU another 0.13, on every validator, against 0.45 when healthy.

These hosts give unused memory back to the hypervisor. The first touch of such memory costs 2.7 ms per MB, against 0.55 for a page that the
guest merely has to map. The peer thread allocates every batch. Once a backlog grows, all 85 MB/s go to new memory, which takes
0.27 of that thread, which makes the backlog grow. Fetches and clients' resends then add more bytes.

## Options

| Option | Verdict |
|---|---|
| Huge pages | They are always new memory there: 2.7 ms per MB in stalls of up to 6 ms |
| Touch a reserve at start-up | Specific to the allocator, costs memory everywhere, and only moves the threshold. Not built |
| Decode on another thread | One more hop for every promise request. Not built |
| Several listeners on one port | The kernel would hand a connection to any of them. Not built |
| **One mesh per thread, and the listener hands each connection to its peer's mesh** | No further hop. 0.1 vCPUs more, for wake-ups |

| Offered | One thread | Two threads |
|---|---|---|
| 150,000 on new hosts | Collapse, twice (on an earlier commit) | 14.6 / 42, nothing refused |
| 150,000 afterwards | 14.3 / 46 and 13.0 / 37 | 14.8 / 49, with the log's page cache still cold |
| 250,000 | 78,000 finalized, 1.8 blocks/s | 242,000 finalized, 10.9 blocks/s |

One run each. Latency at 150,000 is within the noise: the probe's own p99 was 30 on those hosts.

## What is not the cause of the tail

| Guess | Evidence |
|---|---|
| Our busy threads delay the tunnel or the network threads | The mean wait for a vCPU is 0.02-0.03 ms for the tunnel and 0.05-0.08 for `peer`, `core` and `ingress` |
| Reserving vCPUs for those three threads would help | Three layouts, six runs: p99 25-37, against 27-32 unpinned on the same hosts. In an earlier pair, 44 and 31 against 47 and 45, which I first took for a gain |
| The generator's packet rate | A send interval of 1 ms: 12.5 / 32 and 11.5 / 28, against 10.9 / 27 and 10.8 / 25 |

While the load ran, a bare round trip beside it was 4.2-5.4 / 19-21 on the median host, and our batch-to-promise stage averaged 5.4-7.3.
So a pre-confirmation is two such round trips and half a batch interval, and its tail is the hypervisor's.
