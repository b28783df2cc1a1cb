# Replay evicted the batches of an unexecuted block

## Problem

Eight `cluster` seeds failed with "timeout waiting until blocks resume": 1009333, 1036573, 1041302, 1063565, 1067715,
1068782, 1090050 and 1090792. Each cut the power of all validators. After the restart, execution stopped at one height
on every validator, while consensus finalized 31 more blocks and then stopped at the execution lag limit.

## Cause

The distance from the start height to the stalled height gave it away: 14 to 35, 50 to 72, 156 to 177, 174 to 197.
The batch pool keeps a batch for 20 executed blocks after its last use, and it recorded the start height as the last
use of each batch recovered from the log. A validator that replayed more than 20 blocks therefore evicted the batches of
the block that it had voted for last. Peers serve batches from memory only, and they had all done the same. The block
was final and its batches were on disk, but nobody could execute it.

## First fix

Until execution reached the highest block recovered from the log, the pool evicted by its byte limit only. All eight
seeds passed, and so did 600 others. That was the third exception to eviction, after a lane's own outstanding batches and
promised batches ([lane-retention.md](lane-retention.md)), and it left the byte limit able to cause the same halt.

## The same halt through the byte limit

A third of the simulator's seeds now run with `max_pool_bytes` of 0. With the first fix, 9 of seeds 0 to 599 then halted
for good (60, 87, 173, 192, 252, 318, 423, 435, 461). So did a directed scenario: execution 25 blocks behind on every
validator, then a power loss on all.

| Option | Verdict |
|---|---|
| Keep every batch above its lane's executed tip | It covers all three exceptions, but not the byte limit. Without the limit, a lane that has 512 batches promised and finalizes one rival each round pins about 8 GB. Not built |
| Keep the batches that a finalized or voted block names | Unbounded while a snapshot downloads and finality moves on. Not built |
| **Treat the pool as a cache of the log** | Chosen |

The log already had an index by digest of exactly the batches that no stored block covers, and a stored block is served
with its certificate. So one rule closes the gap: a miss in the pool is looked up in the log, for this validator's own
needs and for a peer's request. The index is consulted on the core thread, because nearly every miss is a batch still in
transit; only a hit costs a task on the archive thread. A peer has at most 8 reads in progress, within its byte rate.

What this removed:

- The exception for recovered batches, and recovery of batches into memory altogether. A restart no longer decodes and
  hashes every pending body, and no longer holds more than `max_pool_bytes` of them.
- The exception for a lane's own outstanding batches.

Promised batches stay in memory, because a leader builds its proposal at once and would be slashed for leaving them out.

The 600 seeds, the directed scenario and the twelve seeds named here and in `lane-retention.md` pass.
