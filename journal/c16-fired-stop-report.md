# C16: a stop that filled in its own block was reported open

## Found by

An independent tester (a model).

## How it showed

`order place --stop` printed `open` and no fills for a stop that had fired and filled at the printed height.

## Cause

The report read only the events of the action's own step. Triggers and maker fills come later in the block.

## Fix

`order place` and `order modify` report every event of their order up to the end of the block.

## Test

`OrderEvents.IncludeALaterFillOfTheBlockWithItsOwnAddress` tests the new function, so it does not compile with the old
code. A process-level test would depend on the block in which a price arrives. The tester's case passes.

## Cost

None.
