# X89: a read listed an order with terms that it was not given (partly open)

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** Each limit order was listed with `maxSlippageBps` 500, so the TypeScript SDK refused to place it again. An entry was listed without its attached prices.

**Cause.** A resting order fills one cache line, and stores neither.

**Fix.** A spare bit records a slippage of zero. Any other value is still listed as 500, which a limit order ignores.

**Open.** The attached prices are listed only on the attached orders. Deriving them for the entry would change its view when one is cancelled, without an event of the entry, which the pages of a heartbeat forbid. Storing them would show a stop-loss that no longer exists.

**Test.** `ListedOrder.HasNoSlippageIfItWasPlacedWithNone`. `KnownIssueX89EntryLacksItsAttachedPrices` is expected to fail.
