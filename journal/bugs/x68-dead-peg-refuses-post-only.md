# X68: a pegged order that could not fill refused every post-only order

**Found by** an independent tester (a model), from a limit that the author had noted.

**How it showed.** A bid of 1 lot at the report plus 5%, limited at its first price, cannot fill once the report rises by a tick. It still refused each post-only ask
up to 5% above the report with `post_only_would_cross`, at no risk to its owner, until an order that may take met it. Stale pegged orders and expired orders beyond the block's budget did the same.

**Cause.** The check compared only prices. Orders whose terms forbid a fill are removed lazily, by takers, and a post-only order is none.

| Option | Result |
|---|---|
| Cancel them in the check | A refused action would change the book, and a failed atomic bundle could not be undone |
| Cancel them when the order is accepted | Execution relies on one event for each order of an atomic bundle |
| Cancel the best order of each side once it is beyond its limit | It could not trade again when the price returns, and the ones behind it still refuse orders until the block's end |
| **Accept the order, and cancel at the block's end** | Chosen. The step that resolves crossed pegs exists and has a budget |

**Fix.** The check skips such orders, and pays a step of the fill-or-kill budget for each. The end of the block cancels those that still cross.
Orders of one kind can now cross between blocks, so a snapshot's decoder requires only that orders without terms do not.

**Still true.** An order whose owner lacks margin refuses a post-only order, as before. So do more than 8,192 orders that cannot fill, with `work_limit`, until takers have met them.

**Tests.** `PeggedOrder.BeyondItsLimitItBlocksNoPostOnlyOrder`, `APostOnlyOneSurvivesACrossOfAnOrderThatCannotFill` and `TheCheckOfAPostOnlyOrderHasALimitOfSteps`.

## Protocol version 5

An order without margin, or at the cap on open interest, still refused post-only orders. The check now takes a taker's step on copies of the accounts, and lists each order that the taker would cancel.
The end of the block cancels those, unless their price has changed. It does not check them again, or an owner could restore its margin after the block's last action and leave the book crossed.
They are also cancelled if the check ends with `work_limit`, so each such order costs one step once.

**What remains.** More than 8,192 such orders refuse post-only orders for one block per 8,192. Above the mark the [premium's scan](x60-funding-counts-bid-without-margin.md) removes them first, so the pegged variant of the tester's script sees no refusal.

**Cost.** A refused post-only order values one maker.

**Tests.** The `UnfillableOrder` tests. `PeggedOrder.APostOnlyOneSurvivesACrossOfAnOrderThatCannotFill` now expects all cancels in one block.
