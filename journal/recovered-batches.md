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

## Fix

Until execution reaches the highest block recovered from the log, the pool evicts by its byte limit only. All eight
seeds pass, and so do 600 others (2000000 to 2000599). `make test` runs four of the eight.

The alternative, reading evicted batches back from the log, was not tried. It needs a new read path between the lanes
and the log.

## What remains

If the pool exceeds `max_pool_bytes` (2 GiB) during that replay, the byte limit can still evict such a batch. This
follows from the code and was not reproduced. Reading from the log would cover that case too.
