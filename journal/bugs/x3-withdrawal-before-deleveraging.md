# X3: profit that nobody could pay was withdrawn in the block of a gap

**Found by** an independent tester (a model). Two accounts that had deposited 20,000 USD withdrew 42,000, and the bad debt stopped everyone's withdrawals.

**Cause.** A block sets its marks, runs its actions and then liquidates. In between, the winner's equity included what auto-deleveraging was about to take.

**Fix.** In version 3, `shortfall.cpp` finds every bankrupt group before the block's first action. Each position on the other side gets a reserve, the most
that deleveraging could take from it, and every margin and withdrawal check must hold without that part of equity. The search repeats in each
block, so it also covers liquidations that take several. It reads only accounts whose review level was crossed or that are queued.

Rejected by reasoning: liquidating before the actions does nothing for a backlog, and fills quotes whose cancels are in the same block. Refusing all
withdrawals does not suffice, because trades in other markets are a way out; [X24](x24-hedged-winner-passes-profit.md) added it as well.

**Tests.** `PriceGap.ProfitCannotBeWithdrawn`, `ProfitCannotPassThroughAnotherMarket` and `ProfitStaysWhileLiquidationsTakeSeveralBlocks`. Each also runs under
version 2, where it shows the bad debt. The tester's script passes.

**Cost.** The search is not limited by the block's work budget, because an incomplete one would have to stop every market. The reserve ignores the
insurance fund, so it can refuse for a block what the fund would have covered. The auditor values every account after each change of a mark.

`exchange_bench` before and after all version 3 rules, three alternating runs on one core of a busy machine: the slowest block of 22,000 liquidations went from 6.7-7.7 ms to 11.8-16.1 ms,
and a plain action from 682-726 ns to 668-764 ns. The whole cascade benchmark, whose set-up leaves 80,000 accounts waiting for review, took 1.5-1.8 s instead of 0.55 s.
