# X1: a price gap in two markets killed every validator

**Found by** an independent tester (a model), on a devnet with default parameters. Two markets gapped in one block, and all validators
died of SIGFPE, again after each restart.

**Cause.** `Deleverager` fixed the fund's cover per lot once. A counterparty that was itself bankrupt had its deficit written off between
two trades, from the same budget, so the later trades overdrew it. `get_available_insurance` was then negative, the next liquidation
matched a negative size, and `trade_position` divided by the size of the maker's position, which was zero. With no order to meet, the
state held a budget that `decode_market` refused.

**Fix.** Version 3 lowers the cover before each trade to what the fund and the budget can still pay. In versions 1 and 2, a liquidation that
would match a negative size against a flat maker leaves the book instead. That is exactly where 0.4.0 crashes, so a halted chain resumes
and every stored block keeps its root. Their decoder accepts an overdrawn budget, and the first block of version 3 resets it to empty.

Against a maker with a position, 0.4.0 does not crash: it executes fills of negative size. Those blocks may be stored, so version 2 still
does so, and only the vote for version 3 ends it. Such a fill can leave a position's cost with either sign. The decoder accepts that, and the
ranking's division by the cost is guarded. The other divisors in the exchange are validated parameters, the size or maintenance margin of an
open position, or are tested before use.

**Tests.** `Insurance.WriteOffsBetweenDeleveragingTradesStayWithinTheBudget`, and the three `Insurance.Version2*` tests, which run the same
gap under version 2 and show the overdraft. The tester's script passes, and a devnet that this bug had halted on 0.4.0 resumed on the new program.
Built against the exchange of `2b64310`, `Promises.HoldThroughGapsPausesAndSettlements` finds the negative cover at seed 2,068, and its longer form ends in the division by zero.

**Cost.** Two divisions per deleveraging trade. The counterparties of one position can get different prices when the fund runs out between them.
