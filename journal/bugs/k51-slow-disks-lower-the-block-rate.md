# K51: slow disks under a quarter of stake slowed the whole chain (open)

**Found by** a model, in one run at full size.

**How it showed.** With the disks of 25% of stake limited to 20 operations a second, 21 validators made 10 to 17 blocks/s, and finality took up to 881 ms. The other validators were a quorum, so it should have cost nothing.

**Cause.** Not known.

**No test.** The simulator does not show it. With 8 validators, 800 orders/s and two slow disks, all 12 configurations kept 20 blocks/s:

| Varied | Values |
|---|---|
| Latency of the disk's threads | Up to 30, 60, 100, 200, 400, 450 and 500 ms |
| Slow | Always, or in a random 20 to 50% of short intervals |
| The two validators | Consecutive leaders, or four apart |
| Witnesses pushed to guards | On and off |

A simulated disk only delays the tasks of the safety, log and archive threads. It has no limit on operations, and cannot block another thread in the kernel. So look first for file access on other threads, and for queues that fill only at full load.
