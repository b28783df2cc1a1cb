# X17: one-lot orders kept a liquidation from ending

**Found by** an independent tester (a model), on a devnet. A liquidation of 180,000 USD started 5 blocks late, behind one of 120 USD in another market.

**Cause.** An unfinished liquidation goes first in the next block, and tried the book with all of that block's 4,096 steps. A supply of one-lot orders, which
closing orders may be, kept it from deleveraging and kept every other account from its turn.

**Fix.** In version 3 a continued liquidation spends at most half of the block's steps and work on the book, and then deleverages.

**Test.** `PriceGap.OneLotOrdersCannotPostponeTheDeleveraging`, which shows the open position under version 2. The tester's script passes, with a delay of one block.

**Cost.** A group below two-thirds of maintenance margin is deleveraged after 2,048 to 6,144 book orders, even if more rest there. Such orders can still take one block per large account.
