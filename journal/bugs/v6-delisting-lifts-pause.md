# V6: a delisting ended a pause

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

A delisting passed, and the market was then paused for a wrong price. The delisting took effect, and that price liquidated an
account.

## Cause

A market has one state, which the last proposal to take effect overwrote.

## Fix

From protocol version 3, a delisting stays scheduled while its market is paused, and applies when it resumes. Pausing a delisted
market schedules the delisting again. Settlements had the same mistake: one that passed before the pause waits unless it passes
again, and a newer one replaces an older one. Outside a pause, `resume` cancels both.

## Tests

`GovernanceTest.ADelistingWaitsForTheEndOfAPause`, `AResumptionOutsideAPauseCancelsScheduledClosures` and
`OnlyASettlementThatPassesInAPauseEndsIt`. `Version2GovernanceTest.ADelistingEndsAPause` shows the old rule. The tester's script
passes. X5's fix had stopped it in its set-up, because `/v1/markets` gave a paused market's kept mark as its oracle price. It gives both.

## Cost

Needs version 3, and one field in state format 3. A market that is both paused and delisted needs two `resume` proposals to trade
again.
