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

One account read, for which the cancel waits up to 100 ms.

## Second attempt

A second tester (a model) showed that waiting for the read delayed the cancel by seconds on a slow link. The
cancel now waits 100 ms at most. The tester's case covers the delay, and no test does.

## Third attempt

If the read failed or came too late, the command waited one block for deferred events. That missed them while over 256 accounts had some.
A cancel is deferred as a whole, so an outcome with events is complete. One without is now never listed as empty in that case: the command
exits with 3. `OrderEvents.OnlyAnOutcomeWithEventsIsCompleteWithoutAnEarlierSnapshot` covers the rule. The cost is exit code 3 for an account
without orders whose read is late.

That test fails without the rule. [C45](c45-empty-cancel-all-exits-3.md) replaced the exit code 3 with a null list.
