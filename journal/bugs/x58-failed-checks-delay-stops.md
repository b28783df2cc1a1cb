# X58: failing fill-or-kill trigger orders delayed other accounts' stops

**Found by** an independent tester (a model), on a devnet of four validators.

**How it showed.** Four accounts without a position each placed 200 `fok` stops that were larger than a book of 1,000 small bids. A bystander's stop-loss behind them, for which the bids sufficed, filled 88 blocks (4.4 s) after it was due.

**Cause.** Firing ends after 8,192 steps per block, and the steps of failed checks counted. A failed check pays no fee and leaves the book as it was, so about nine orders used up each block.

**Fix.** Only matched steps count. Failed checks keep the limits that they have for any order: the account's own steps, and 16,384 shared ones per block. Counting the own steps would have let 128 accounts with no more than dust use up a block.

**What remains.** 4,096 due trigger orders in one market still take a whole block, even if all are refused. This was reasoned, not measured.

**Test.** `ProtectiveOrder.FailedFillOrKillChecksDoNotDelayAStop` fails without the fix.

## Protocol version 5

An independent tester (a model) measured what remained: 320 sub-accounts with 256 refused stops each delayed another stop by 20 blocks. Firing protective orders first would not help, since stops on positions of 1 USD are as cheap.

A block whose budget for trigger orders runs out now gets a second one, and finds orders through the market's holders. It fires the due protective orders of each position with at least 1,000 USD for every trigger order of its account.
A flood of orders adds no holders, and needs no new state. An index of large orders was rejected, because an order's position changes with every fill.

**Cost.** A block with a backlog visits up to 32,768 holders, fires up to about 1,800 more orders and takes 4,096 more match steps. Those orders pass smaller ones that the mark reached earlier.

**What remains.** The stop of a smaller position still waits behind the backlog.

**Tests.** `ForcedClose.RefusedTriggerOrdersDelayNoLargeStop`. `BlockLimits.LargeStopsPassABacklog` compares the model.
