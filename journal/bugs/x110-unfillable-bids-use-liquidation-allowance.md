# X110: bids that cannot fill used up a liquidation's allowance

**Status.** Fixed for liquidations. Open for the stops that fire in a liquidation's turn.

**Found by** an independent tester (a model), on a devnet at protocol version 5. No release had it.

**How it showed.** A long of 1,000 USD with 100 USD of equity met 60 small bids that could not fill, above a deep bid at 960. After 52 cancels it was deleveraged at 900.5, and kept 0.05 USD instead of 49.95.

**Cause.** X74 made a turn's allowance follow its notional, and counted every resting order that the turn visits. X77 and X82 made orders that cannot fill usual in a gap and in a delisted market.

**Fix.** Only fills use the allowance. Cancels use the block's budget, and a turn still visits at most half of it, 2,048 orders. The guarantee checker no longer accepts fewer cancels than that as a reason to deleverage.

**Cost.** A small account's turn can again take 2,048 steps of its block, but only by cancelling that many orders.

**Open.** The trigger orders of a turn still count cancels against their 16 steps plus 1 per 25 USD. Such a stop ends with `match_limit`, and the liquidation then sells on the book and pays its fee of up to 1%.
A fix needs a second counter in `BlockBudget`, and the same in the fill-or-kill check.

**Tests.** `ForcedClose.OrdersThatCannotFillUseNoAllowance` and `ForcedClose.KnownIssueX110OrdersThatCannotFillUseTheStepsOfAStop`.
