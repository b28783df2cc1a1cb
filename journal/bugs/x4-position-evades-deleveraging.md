# X4: a winner passed its position to a thin account before deleveraging

**Found by** an independent tester (a model). With two trigger orders placed before a gap, three accounts turned 30,000 USD into 51,855.

**Cause.** Orders and triggers matched between the mark and its liquidations. The buyer had only initial margin, so deleveraging found nothing to take.

**Fix.** In version 3, a market with a bankrupt position matches only liquidations. A taker gets `liquidation_pending`, and trigger orders fire after
the liquidations, in the same block if those finish. The reserve of [X3](x3-withdrawal-before-deleveraging.md) alone would prevent the bad debt, but would let a
winner sell to an unrelated bidder who is then deleveraged in its place. An account's own due stops still fire at its turn to be liquidated.

**Tests.** `PriceGap.TriggerOrdersFireAfterTheDeleveraging` and `PositionCannotPassToAThinAccount`, which show the bad debt under version 2. The tester's script passes.

**Cost.** After a mark that bankrupts any account, however small, the markets that bear its deficit refuse takers for that block, or until the bankrupt accounts of a large cascade
are closed. Solvent accounts' stops then meet the book after the liquidations.
