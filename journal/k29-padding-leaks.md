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

Open: a stop or liquidation with more than 8 fills can raise the count. Any finite floor has such a threshold. Hiding every count
needs either each block padded to the largest possible one (131,072 outputs for one order's fills, 36 TB a day), or outputs
published at a fixed rate in later blocks, which statements and their completeness proofs do not allow. Neither was built.

An observer whose buckets were 16 times too small passed the client's check once in 40 times, because a first sample of 8 outputs passed with 3. It now needs 6, and otherwise
the sample of 64 decides. By the Poisson distribution, such an observer passes less than once in 50,000 times. Both SDKs do this.

## Tests

`PaddingTest.KnownIssueK29CountsShowAStopWithManyFills` is expected to fail. `StatementTest.AnOutputCountInflatedSixteenfoldAlmostNeverPassesTheSample` covers the C++ check.
The TypeScript one has no test of its rate.

## Cost

See S4. The check fetches about 20 outputs per epoch instead of 9.
