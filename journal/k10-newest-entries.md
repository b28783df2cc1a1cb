# K10 (open): a statement can lack its newest entries

## Found by

A model that read the documentation.

## How it showed

Without `--prove-complete`, an observer that withholds an account's last entries causes no error. The command says that
the statement is not proven complete.

## Cause

Nothing public commits to the number of an account's notes. That absence is what keeps accounts unlinkable.

## Fix

None. The only proof of absence is one bucket per block. As the default it would read about 1.7 GB per day of chain
since the last entry. A cheaper proof needs a new commitment in the result header, such as a sorted tree of an epoch's
tags, which was not attempted.

## Test

`StatementTest.KnownIssueK10TheNewestEntryCanBeWithheldWithoutAProofOfCompleteness`, expected to fail.
