# K29: what padding still shows (partly open)

## Found by

The project's own documents admitted it.

## How it showed

Outputs in a block without orders suggested a stop or a liquidation. On a quiet chain a statement's bucket could hold only the
reader's outputs. Above 16 real outputs the count follows the real one.

## Cause

Idle blocks were empty, and padding has a finite floor.

## Fix

S4's fix removes the first. It also gives every epoch of version 3 at least 32 outputs per block, so buckets hold dummies at any
load, although a bucket of the default size can still lack them by chance.

Open: a stop or liquidation with more than 8 fills can raise the count. While a trade's outputs are in its own block, the count is at least
twice the fills. So a block that shows fewer outputs than the largest possible stop needs proves that no such stop fired, and counts that tell
nothing must all be that large. Trigger orders alone may fill 8,192 others, which is 16,384 outputs, or 4.5 TB a day. Three variants were built. The floors ran on four
validators at 100 orders/s, once each, on a busy machine:

| Variant | Result |
|---|---|
| The floor of 32, as a control | Median finality of 33 ms |
| A floor of 1,024 | It hides the test's stop, but none with over 504 fills. Median finality was 408 ms, and 17 of 500 orders expired. 283 GB a day |
| A floor of 16,384 | A run of 5 s had not ended after 100 s |
| Counts rounded up to a power of two, with a decoy of 32 x 2^k or more in one block of 4^k | Run in the unit tests only. No count proves a stop. But the block in which a price crosses a level is public, and by the formula a count of 256 there is 85 times likelier with a stop of that size than without |

None was kept. The remaining design publishes outputs at a fixed rate, in later blocks than their trades. That rate must exceed the average load for ever, and a
statement could not be proven complete at a height. It was not built.

An observer whose buckets were 16 times too small passed the client's check once in 40 times, because a first sample of 8 outputs passed with 3. It now needs 6, and otherwise
the sample of 64 decides. By the Poisson distribution, such an observer passes less than once in 50,000 times. Both SDKs do this.

## Tests

`PaddingTest.KnownIssueK29CountsShowAStopWithManyFills` is expected to fail. `StatementTest.AnOutputCountInflatedSixteenfoldAlmostNeverPassesTheSample` covers the C++ check.
The TypeScript one has no test of its rate.

## Cost

See S4. The check fetches about 20 outputs per epoch instead of 9.
