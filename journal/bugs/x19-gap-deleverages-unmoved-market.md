# X19: a gap in one market emptied a trader of another

**Found by** an independent tester (a model). After a rise of 50% in market 0, a short in unmoved market 1 fell from 9,985.75 USD to 0.15. Bad debt was 5,027.90, while the winner kept enough to pay it.

**Cause.** The bankruptcy price split a cross group's deficit over its positions by maintenance margin, wherever the loss arose.

**Fix.** Version 3 splits it by what each position has lost since its best recent mark, which the state already held for trigger orders. Only a deficit beyond those losses is split by margin.
The part that is also a loss since entry comes first. Without that, the tester's script got worse: its market 1 had fallen shortly before the position opened.
Losses since entry alone were rejected, because a trader sets its own entry price by trading with a second account.

**Test.** `Containment.GapCostsTheTradersOfAnUnmovedMarketNothing`, which shows the loss under version 2. The tester's script passes.

**Cost.** Recent marks last 64 to 128 blocks, so a longer backlog falls back to the split by margin. [X25](x25-unpaid-deficit-charges-unmoved-market.md) covers what the moved market's holders cannot pay.
