# X84: accounts that waited for liquidity kept another from being liquidated

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** 130 sub-accounts used the budget of every block, and an account in another market was not tried again in 300 blocks.

**Cause.** Waiting accounts went by their ratio of equity to margin, so the same ones came first in every block.

**Fix.** They go by a deadline, as in [X83](x83-fired-stops-starve-other-stop.md): 10,000 USD of notional buy one unit of work in each block. An account keeps its deadline when it is reviewed again.

**Test.** `ForcedClose.SmallWaitingAccountsDelayNoLargeLiquidation`.

**Cost.** In a backlog small accounts wait longer for the book. Below two-thirds of their margin they still go first.
