# X57: one trader could freeze every mark and all liquidations

**Found by** an independent tester (a model), on a devnet of four validators. No release had it in this form, because marks did not wait before version 4.

**How it showed.** An isolated long of 100,000 USD was due to close in a fall of 10%. A second account had 4,200 small bids, and the long sent one due `fok` trigger order per block. After 304 blocks a bankrupt bystander in another market was still open, with an equity of -5,067 USD at the report, and its counterparty's withdrawal got `liquidation_pending`. The move ended when the orders stopped. They cost no fee, and stayed within the quota.

**Cause.** A move cannot pass a group that must close, so every turn must make progress. A turn could use up the block's budget before it closed anything, in three ways:

| Way | Cost to the trader per block |
|---|---|
| The failed check of a `fok` trigger order counted as liquidation steps | One order, since a check removes nothing from the book |
| A trigger order's match steps were charged before the liquidation, also in a market that the group does not hold | 4,096 of its own resting orders |
| Valuing the makers of one slice overdrew the half of the work that is kept for deleveraging | One order from each of 938 accounts with 256 positions |

The last two were found by reading, and confirmed on the exchange library only.

**Fix.** Failed checks count only against their own steps ([X58](x58-failed-checks-delay-stops.md)). Trigger steps are charged after the turn's liquidations, and overdrawn work after deleveraging. So a block still exceeds its budget by one turn at most. Forgiving those steps was rejected, because each of a block's turns could then take 8,192 more.

**What remains.** A trader can still slow a move by supplying 4,096 resting orders per block, which are removed. Each such block completes at least one turn. This was reasoned, not measured.

**Tests.** Both tests of `TriggersInATurn` and `PriceGap.MakersWithManyPositionsDoNotPreventDeleveraging` fail without the fix. The comparison with the reference model could not find this, because the model had the same rules.

## Protocol version 5

An independent tester (a model) measured what remained: 50 sub-accounts of 250 USD and 210,000 bids of one lot kept another market's stop waiting for 41 blocks.
A turn's steps now follow the notional: 16 plus 1 per 25 USD for the account's trigger orders, and as many, up to 2,048, for a group on the book. Delaying a move by one block takes about 50,000 USD of positions that it bankrupts, or 125 accounts.

That alone still took 6 blocks in a test, against 10: each turn's stop restored a little equity, which moved the closing step and gained another turn. So a group that its stops have not saved for the whole move is liquidated in the same turn.
To keep a ladder of stops useful, that turn also fires the protective stops that the report has passed.

**What remains.** All markets still share one move, so a large cascade delays the others' marks.

**Cost.** A group that meets only orders of under 25 USD is deleveraged although more of them rest.

**Test.** `ForcedClose.SmallOrdersOfSmallAccountsDelayNoOtherMarket`.
