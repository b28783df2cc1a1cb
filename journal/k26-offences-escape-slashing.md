# K26: offences that escaped slashing (partly open)

## Found by

The simulator, and a reading of the code.

## How it showed

Two commit votes in one round were never submitted as evidence. A leader that broke a promise could not be slashed once the
batches were pruned.

## Cause

The collector found the double commit vote, and its caller discarded the finding. Proving an absence reads 49 blocks' batches,
which are pruned by size.

## Fix

Validators submit double commit votes like the other kinds. One that arrives after its round is final is still not examined.

Open: evidence of a broken promise ends with pruning, and rival batches hasten that. Keeping batches for the whole window takes
230 GB at 400,000 orders/s, and would override `max_body_bytes`, so a full disk would stop validators. A separate store of 16-byte
leaves takes 23 GB, and needs its own recovery and backfill. Both are calculated; neither was built. A trader who asks as soon as
the order is dropped is not affected.

## Tests

`SlashingTest.AProcessThatSendsTwoCommitVotesIsDetectedAndSlashed`.
`AbsenceSearchTest.KnownIssueK26ABrokenPromiseIsUnprovableOnceABatchIsPruned` is expected to fail.

## Cost

None.
