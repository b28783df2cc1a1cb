# V3: a market vote undid a passed change

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

A vote on a fee, cast while a margin change waited, put the old margins back. A trader was liquidated.

## Cause

`vote market` filled omitted keys from the live market, and the proposal replaced every key.

## Fix

From protocol version 3, a proposal (`ChangeMarket`, `ChangeParameters`) holds only the keys of its file, and applies them to the
values of its effective height. A vote is checked against all scheduled proposals in the order of their effect. Filling keys from
scheduled proposals in the command was rejected: `vote parameters` did that, and it caused V4.

Proposals that passed in version 2 take effect as they passed. Open votes of version 2 move to the new form when the next vote
with the same file arrives.

## Tests

`GovernanceTest.AMarketProposalChangesOnlyItsKeys`, `Version2GovernanceTest.OpenAndScheduledProposalsSurviveTheUpgrade`, and
"overlapping votes with partial files all take effect" in `tests/operator_requests.test.js`, which fails on 0.4.0. The tester's
script passes.

## Cost

Two new proposal kinds in the canonical encoding. Version 3 refuses votes in the old form, so operators need the new `tuvalo`.
