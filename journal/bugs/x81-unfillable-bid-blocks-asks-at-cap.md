# X81: at the cap on open interest, a bid that could not fill blocked every ask

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** A flat account's bid of 11 USD at 10% above the mark refused or cancelled each flat maker's ask. A short's stop found no offer, and it kept 5 USD. Such a bid also set the funding rate.

**Cause.** When two orders would both open, the taker always ended. The checks of post-only orders and of the premium ignored the cap.

**Fix.** A resting order that is priced through the report yields, so each side can always quote up to the report. A post-only order takes the same step as a taker, and the premium counts only lots that can fill.

| Other option | Why not |
|---|---|
| Every resting order yields | One order of a flat account would empty the book that closing traders need |
| The taker skips it, and the book stays crossed | Thousands of small bids would use up every taker's steps, and a falling open interest would have to match the crossed orders |

**Test.** The `UnfillableOrder` tests. `PeggedOrder.ACrossDoesNotEvadeTheOpenInterestCapOrADelisting` now sees the ask yield instead of the pegged bid, and still no fill.

**Cost.** At the cap, a flat taker can cancel the opening orders beyond the report. One at the report or behind it still ends a flat taker, even if a closing order rests behind it.
