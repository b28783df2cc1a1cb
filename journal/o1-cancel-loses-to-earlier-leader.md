# O1: a pre-confirmed cancel lost to an order sent after the pre-confirmation (partly open)

## Found by

An independent tester (a model).

## How it showed

With one link between validators cut, 15 of 100 cancels lost on an idle chain.

## Cause

The next five leaders promise at once. A later one answered while an earlier one, which lacked the cancel, still took orders.

## Fix

A leader signs at once, and holds the reply until the expected cutoff of the last earlier leader that no quorum suspects. Three
variants of the tester's script then lost 0 of 100.

Open: a leader that answers over 64 requests per turn, which is about 600 a second on the chain, holds none. Holding all of them
failed 13 simulator tests, mostly those with limited links, and releasing them gradually still failed 7 of 16 runs of two of
those. The likely cause is that they leave just when the new leader is busiest. Holding even 4 under pressure kept clients on the
light path too long in 8 of 16 runs, against 0. An earlier leader that is late also takes orders past its expected cutoff.

## Tests

`EarlyPromiseTest.WaitsForTheEarlierCutoff`, which uses a new field and so was not run on the old code.
`EarlyPromiseTest.KnownIssueO1ABusyLeaderAnswersBeforeTheEarlierCutoff` is expected to fail.

## Cost

If the next leader does not answer, the pre-confirmation comes later. An independent tester (a model) measured its p99, in one run each on a busy machine:

| Fault | With the fix | 0.4.0 |
|---|---|---|
| Links of 200 ms | 260 ms | 7 ms |
| Links of 40 ms with 3% loss | 130 ms | 5 ms |
| A pause and a kill | 24 ms | 8 ms |
