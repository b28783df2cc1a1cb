# K26: offences that escaped slashing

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

Each validator stores a 16-byte prefix of every carried order's leaf with the block, syncs it before it prunes, and keeps it for the
evidence window. The search reads those, and the batches only for a height that has none. Rival batches add nothing to that store, and the
search no longer needs old epoch keys. Keeping the batches instead would take 230 GB at 400,000 orders/s, and override `max_body_bytes`.

The store is not backfilled. A validator that skipped a block cannot sign for it, and evidence needs just over a third of stake.

## Tests

`SlashingTest.AProcessThatSendsTwoCommitVotesIsDetectedAndSlashed`, `LedgerTest.LeavesOutlastPrunedBodiesAndARestart`, and
`AbsenceSearchTest.StoredLeavesStandInForAPrunedBatch`, whose scenario was the expected failure. Each fails with its part of the fix taken out. The simulator fails any seed with a broken
promise that gets no evidence ([T4](t4-simulator-exceptions.md)).

## Cost

One hash per order on the archive thread, one more sync a second, and 16 bytes per order: a calculated 23 GB at a steady 400,000 orders/s.
A block's decrypted orders stay in memory until it is stored.
