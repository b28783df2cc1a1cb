# C17: a cancel-all of 9,000 orders reported none

## Found by

An independent tester (a model).

## How it showed

The command exited with 0 and an empty `cancelled_orders`.

## Cause

A large bulk cancel's events are deferred, to the end of the block or to later blocks.

## Fix

The command reads the open orders first, follows the verified updates to the set that was open when the cancel executed,
and waits for each one's event. If the read fails, it still cancels, and exits with 3. Waiting for a block without such
events was rejected: accounts take turns, so one can be left out of a block.

## Test

The test "C17" of `tests/terminal-reports.test.js` failed with release 0.4.0 and passes. The tester's case passes.
`OrderEvents.ACancelAllAwaitsExactlyTheOrdersThatWereOpenWhenItExecuted` covers concurrent orders.

## Cost

One account read before the cancel leaves.
