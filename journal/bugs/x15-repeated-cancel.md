# X15: a second cancel did not block its id for 40 blocks

**Found by** an independent tester (a model). An order was accepted 13 blocks after a cancel of its id.

**Cause.** `block_id` kept the first cancel's expiry.

**Fix.** In version 3 each cancel records its height, and only the last one's entry in the queue ends the block.

**Test.** `ClientOrderIds.EachCancelBlocksAnUnusedIdFor40Blocks`, which shows the old result under version 2. The tester's script passes.

**Cost.** One queue entry for 40 blocks per repeated cancel, at most one per id and block.
