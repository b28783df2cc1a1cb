# O3: deferred orders lost their order of arrival after a failed round

## Found by

An independent tester (a model) suspected it from the code, and the simulator confirmed it.

## How it showed

Orders that a block had deferred all got rank 0 in the next, so they tied.

## Cause

A leader knew its parent's batches only if that was the last proposal that it had accepted. After a failed round it is not.

## Fix

The first fix found them in the batch pool, from the final tips before the parent. That left a leader that lacks one of those batches, or has not
seen that earlier block become final.

Now the leader also remembers certified blocks, fetches the missing batches, and does not propose without them. If its round fails and its next
turn still builds on that parent, it proposes without those ranks, because batches that no leader can get must not halt the chain. So does a leader whose process is younger
than the parent, which saw none of its orders arrive.

## Tests

`DeferredOrders.KeepTheirRanksAcrossAFailedRound` and `KeepTheirRanksWhenTheLeaderLacksABatchOfItsParent`. Each fails without its fix. A first form of the second,
which withheld batches for only 70 ms at a time, passed without the fix.

## Cost

Such a leader proposes a round trip later, or loses its round.
