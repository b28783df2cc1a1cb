# X2: the insurance fund went negative, and no later snapshot loaded

**Found by** an independent tester (a model). After an auto-deleveraging the fund stood at -355.50 USD. A validator with a lost disk
exited, and with bodies pruned a restart halted the chain.

**Cause.** As in [X1](x1-overdrawn-budget.md), write-offs drew on the fund between trades whose cover was already fixed. `is_treasury_valid`
refused the resulting state.

**Fix.** Version 3 recomputes the cover before each trade. States of versions 1 and 2 decode with a negative fund. The first block of
version 3 sets the fund to zero and adds the overdraft to bad debt, which conserves money. The rule for deleting old snapshots has its own entry.

**Tests.** `Insurance.WriteOffsBetweenDeleveragingTradesStayWithinTheFund`, and `Insurance.Version3TurnsANegativeFundIntoBadDebt`, which
shows the negative fund under version 2. The tester's script passes, and a devnet that this bug had halted on 0.4.0 resumed on the new program.
Built against the exchange of `2b64310`, `Promises.HoldThroughGapsPausesAndSettlements` finds the negative fund and its unloadable state at seed 2,960.

**Cost.** A chain with a negative fund has bad debt after its vote, so withdrawals wait until fees or a deposit to the fund repay it.
