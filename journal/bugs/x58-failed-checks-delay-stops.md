# X58: failing fill-or-kill trigger orders delayed other accounts' stops

**Found by** an independent tester (a model), on a devnet of four validators.

**How it showed.** Four accounts without a position each placed 200 `fok` stops that were larger than a book of 1,000 small bids. A bystander's stop-loss behind them, for which the bids sufficed, filled 88 blocks (4.4 s) after it was due.

**Cause.** Firing ends after 8,192 steps per block, and the steps of failed checks counted. A failed check pays no fee and leaves the book as it was, so about nine orders used up each block.

**Fix.** Only matched steps count. Failed checks keep the limits that they have for any order: the account's own steps, and 16,384 shared ones per block. Counting the own steps would have let 128 accounts with no more than dust use up a block.

**What remains.** 4,096 due trigger orders in one market still take a whole block, even if all are refused. This was reasoned, not measured.

**Test.** `ProtectiveOrder.FailedFillOrKillChecksDoNotDelayAStop` fails without the fix.
