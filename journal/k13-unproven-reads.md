# K13 (open): reads are one validator's word

## Found by

A model that read the documentation.

## How it showed

A faulty validator can give false balances, positions and orders, and withhold a maker's fill until the account's next
update.

## Cause

A result commits to its block's updates, but to no account state. Validators serve only their newest state, so the
replies of several differ in height and marks, and cannot be compared.

## Fix

None for a faulty validator; that needs a state commitment or reads at a given height, which was not attempted. A
validator that only lags no longer decides a read ([C2](c2-stop-default.md), [C5](c5-stale-read.md)).

## Test

`FaultyValidator.KnownIssueK13AForgedBalanceIsReturned`, expected to fail.
