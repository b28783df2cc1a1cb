# K31: a faulty lane fails honest leaders' rounds (open)

## Found by

The project's own journal.

## How it showed

Of six kinds of faulty lane in the simulator, for 10 s each, only one that withholds witnesses failed honest rounds: 2 of about
190. Their promises are void.

## Cause

A leader proposes a batch before it knows that enough voters can get its witnesses. The lane is distrusted only after a proposal
has failed.

## Fix

None. Distrusting every lane from the start was tried, and honest rounds still failed. Why they did was not traced.

## Tests

`Overload.KnownIssueK31AFaultyLaneFailsTheRoundsOfHonestLeaders` is expected to fail.

## Cost

None.
