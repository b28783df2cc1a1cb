# G44: The account's unrealized profit differed from the sum of its positions'

**Found by.** An independent tester (a model). The property test below found the last two rows.

**Symptom.** After a funding hour, the account showed -0.328 USD and its only position -0.104.

**Cause.** The gateway derived each figure on its own, and nothing compared them.

| Figure | Was | Is |
|---|---|---|
| A position's `unrealizedProfit` and `isolatedMargin`, and `up` in the stream | Without the funding that is owed | Net of it. `unsettledFunding` has the amount |
| `availableBalance` | Guessed from the markets' states ([G41](g41-available-balance-ignores-held-collateral.md)) | The engine's `available` |
| `totalInitialMargin`, `totalMaintMargin` | The first had isolated positions' equity, and the second omitted them | The sums over the positions, as on Binance. `totalCrossMarginBalance` and `totalCrossMaintMargin` have the pair that decides a cross liquidation |
| `positionInitialMargin`, `openOrderInitialMargin` | Recomputed from the view's leverage, which is rounded down when the market's default applies: 152 of 92,702 micro-USD off in seed 2 | The engine's `position_initial_margin` |

**Other design.** Binance charges funding to the wallet at the hour. Doing so in the display would make the wallet balance differ from the sum of the
incomes and from the statement, since the chain moves the cash at the position's next fill.

**Test.** `AccountViewsTest` drives the engine with seeded random actions, marks and funding hours, and checks every figure of the REST replies and
the stream against the engine's view and against the others. It fails with the old profit. The tester's script passes.

**Cost.** With an isolated position, ccxt's `used` is that position's initial margin and no longer its equity, so `free + used` can differ from `total`, as on Binance.
