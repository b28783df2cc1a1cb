# X60: funding counts a bid whose owner has margin only between blocks

**Open.** [The design](../decisions/time-weighted-funding.md) predicted it. An independent tester (a model) confirmed it on the exchange library, not on a devnet.

**How it showed.** An account with 2,100 USD bid for 10,000 USD at 10% above the mark. In each block it first placed an order in another market, which reserved the margin that a fill needs, and cancelled it last. None of 37 takers could fill the bid. The hour's rate was 1.24%, as for a bid that can fill, where 0.00125% was expected.

The takers ran on copies of the state. A real taker cancels the bid, which costs its owner nothing but the premium of two blocks. A taker that arrives outside the owner's two actions fills it and gains 1,000 USD.

**Cause.** An order must rest through the whole block, but its owner's margin is checked only at the block's end.

**Why it is open.** Skipping every account that acted in the block would skip most makers. A fix needs the lowest margin and the smallest position of each account within a block, which means a valuation on each cancel, fill and transfer. That was not built or measured.

**Test.** `Premium.ABidThatHasMarginOnlyBetweenBlocksDoesNotCount` is expected to fail.
