# O3: deferred orders lost their order of arrival after a failed round

## Found by

An independent tester (a model) suspected it from the code, and the simulator confirmed it.

## How it showed

Orders that a block had deferred all got rank 0 in the next, so they tied.

## Cause

A leader knew its parent's batches only if that was the last proposal that it had accepted. After a failed round it is not.

## Fix

It finds them in the batch pool, from the final tips before the parent. A leader that lacks one of those batches, or has not seen
that earlier block become final, still cannot rank them.

## Tests

`Overload.DeferredOrdersKeepTheirRanksAcrossAFailedRound`, which fails without the fix.

## Cost

None.
