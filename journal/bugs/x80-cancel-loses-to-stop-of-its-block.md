# X80: a sequenced cancel lost to a stop of its own block

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** Bids filled against a stop in the block that executed their cancels.

**Cause.** Marks moved before the block's cancels, and a move fires stops and liquidates. The design of moves had listed this as a cost, while the docs promised the opposite.

**Fix.** From protocol version 5 the cancels of resting orders execute first. The audit replays in the same order.

**Test.** `CancelsFirst.ACancelPrecedesTheLiquidationsOfItsBlocksMove`.

**Cost.** A liquidation finds fewer stale quotes.
