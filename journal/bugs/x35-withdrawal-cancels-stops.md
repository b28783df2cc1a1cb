# X35: a withdrawal cancelled the stops of a solvent position

**Found by** an independent tester (a model), who attacked the fix of [K30](k30-exchange-state-outlives-deposit.md). A trader withdrew the margin of a profitable isolated position, lost its stop, and then 2,790 USD.

**Cause.** That fix cancelled the orders of a position's holder below 1 USD of collateral, if it had more than two. Collateral omits isolated profit, and the withdrawal had left none.

**Fix.** The rule applies only to an account without a position.

**Test.** `Work.PositionKeepsItsStopsAfterItsMarginIsWithdrawn` failed before the change. The tester's script passes.

**Cost.** A position of one lot keeps an account's first 16 orders, as in version 2.
