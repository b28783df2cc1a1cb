# V2: late votes locked governance

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

Four operators voted to pause 120 markets. Up to 114 could not be resumed for a day.

## Cause

The vote after the quorum opened the proposal again, and a validator with 32 open votes can open no other.

## Fix

From protocol version 3, a vote for what is in force or scheduled succeeds and is not kept (`ProposalSchedule::check_effect`).
Votes to pause, resume or delist are outside the limit, since the market count bounds them. A pause discards open votes to resume.

Remembering who had not voted on a passed proposal was rejected: it would swallow that validator's next real vote to pause. So a
vote that arrives after the opposite proposal has passed counts as new, as does a late `resume` that finds the market delisted or
about to be closed.

## Tests

`GovernanceTest.ALateVoteOpensNothing` and `TheLimitOfOpenVotesBlocksNoPause`.
`Version2GovernanceTest.ALateVoteReopensItsProposal` shows the old rule. The tester's script passes.

## Cost

Needs version 3. A market vote must change a value to reset the market's insurance budget.
