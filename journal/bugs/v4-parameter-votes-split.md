# V4: overlapping parameter votes split

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

Four of four operators voted with the same two files, and the second change never passed.

## Cause

A proposal was the whole parameter set as of each vote. Once the first change had passed, votes for the second named another set.

## Fix

From protocol version 3, a proposal (`ChangeMarket`, `ChangeParameters`) holds only the keys of its file, and applies them to the
values of its effective height.

## Tests

`GovernanceTest.OverlappingVotesBothPass`, and "overlapping votes with partial files all take effect" in
`tests/operator_requests.test.js`, which fails on 0.4.0. The tester's script passes.

## Cost

Two new proposal kinds in the canonical encoding. Version 3 refuses votes in the old form, so operators need the new `tuvalo`.
