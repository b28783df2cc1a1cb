# K10: a statement could lack its newest entries

## Found by

A model that read the documentation.

## How it showed

Without `--prove-complete`, an observer that withheld an account's last entries caused no error.

## Cause

Nothing public commits to the number of an account's notes. That absence is what keeps accounts unlinkable.

## Fix

By default both readers, and so the command and the gateway, prove block by block that no note follows the last entry. An earlier
omission shows in the indexes, the balance or the position, unless it is a run at an epoch's end that cancels out. The proof starts
with the last entry's epoch, since a start at its height would identify its output. A state file records the proof, and one without it is
proven again. The command also warns when the observer's newest certified block is old.

The full proof as the default was rejected: it reads the whole chain, even for an active account. A commitment to each epoch's sorted
tags would make both cheap, but existing blocks lack it.

## Test

`StatementTest.NoticesByDefaultThatTheNewestEntryIsWithheld`, whose first assertion was the expected failure,
`ASavedStatementProvesOnlyNewBlocks`, and the altered observer of `sdk/typescript/test/sdk-trading.test.js`.

## Cost

About 1 KB per block, by estimate: up to 72 MB for a first read, and 1.7 GB more per day since the last entry. `--trust-observer` leaves
it out. The observer learns the epoch of the last entry. Release 0.4.0 cannot read a state file that records the proof.
