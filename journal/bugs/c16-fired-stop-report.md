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

"C16" of `tests/terminal-reports.test.js` fails with release 0.4.0, which reports `open` with no fills.
`OrderEvents.IncludeALaterFillOfTheBlockWithItsOwnAddress` covers the addresses. The tester's case passes.

## Cost

None.
