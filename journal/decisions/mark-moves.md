# Moving marks so that nobody goes bankrupt

## The problem

Up to version 3 a block set any mark, ran traders' actions and liquidated last. In between, profit existed that nobody could pay. 34 bugs were ways to
move that profit, and each fix added a reserve or a rule for splitting a deficit. What was still unpaid fell on the insurance fund, which cannot tell a
winner from the loser's second account ([X45](../bugs/x45-fund-pays-own-bid.md), [X49](../bugs/x49-fund-pays-matched-pair.md)). The reserves needed a
pass over all waiting accounts in each block ([X56](../bugs/x56-cascade-is-quadratic.md)).

The goal was that no set of accounts gains from the fund by trading with each other, whatever the oracle does. A pair alone in a market gives the chain
the same inputs as two strangers. So the goal means that the fund pays for no trade at all, and that no deficit is ever written off. That changes the
rule that the fund improves deleveraging: in the JELLY case the longs now close at 0.012 instead of 0.017, and in the dYdX case the fund keeps its 20 USD.

## Options

One market with margins of 5% and 2.5% had 200 pairs of 10,000 USD at 2 to 19 times leverage, and a fund of 2,000,000 USD. The first three options ran
in the reference model, the third by feeding it steps of 1.25%. The last ran in the new engine. In the table a maker bids 0.1% below the new price.

| Fall | Rules | Blocks | Winners lose, of their gain | Fund pays | Positions deleveraged |
|---|---|---|---|---|---|
| 5% | All four | 1, or 5 with steps | 0 of 100,000 | 0 | 0 |
| 10% | Version 3 | 1 | 0 of 200,000 | 34,443 | 0 |
| | Version 3, no fund | 1 | 33,408 | 0 | 115 |
| | Bounded steps | 9 | 33,408 | 0 | 115 |
| | One line | 1 | 33,408 | 0 | 115 |
| 20% | Version 3 | 1 | 0 of 400,000 | 177,770 | 0 |
| | Version 3, no fund | 1 | 176,426 | 0 | 168 |
| | Bounded steps | 18 | 176,426 | 0 | 168 |
| | One line | 1 | 176,426 | 0 | 168 |

With an empty book the three options without a fund also agree to the dollar. So the money follows from the goal, and not from the design. The price of
the goal is real: in a gap beyond the losers' margin, winners lose what the fund used to pay.

- **Version 3 without fund payments** keeps every reserve, the pass over waiting accounts and the bad debt that hedged holders cause.
- **Bounded steps** of half the maintenance rate per block make the mark wrong for 18 blocks after a gap of 20%, and for 253 after a spike to 23 times
  the price. That happens whether or not anybody is at risk. The mark would have to be published, and its waits would show where liquidations
  cluster. By reasoning, it is also not enough: one tick can exceed the step, one hour of funding can exceed the margin, and marks that wait separately
  liquidate a hedged account. The same money in more blocks is a worse exchange, so it was not built.
- **One line** keeps the useful half of that idea, which is to close a group before it is bankrupt, and drops the clock. All marks go along a straight
  line, and stop only at the steps where a group must close. Normally there is none, and the marks arrive at once. This was chosen.

## Why it holds

Every group has E >= 0 at the current marks. A fill, fee or transfer keeps that, because each is checked at those marks. A liquidation is limited at the
bankruptcy price, which is no worse for the other side than the mark. A step keeps it, because each group that the step might bankrupt closes first. A
holder that loses its hedge is checked again and gets its own step. So there is no deficit to attribute and no profit to reserve.

Deleted: `shortfall.*`, `RecentLoss`, the reserves for bankrupt positions and paused profit, losses in a pause, `shifts_deficit`, three payment sources in
deleveraging, and the fund's cover. One amount is left, held equity, which only limits withdrawals and new risk. It is fairness to the other side, and
solvency does not depend on it. So closing orders can ignore it ([X48](../bugs/x48-reserve-cancels-stop.md)).

## Details that a simpler version gets wrong

- Marks are whole ticks, so equity is not linear along the line. Closing at the exact root and rounding the price would charge the other side up to a
  tick, which a pair on a coarse grid could turn into bad debt. The rule uses two linear lower bounds instead. The bound that counts only losses is what
  review levels guarantee, so an account that the index skips is never one that the rule would close.
- Funding is a move too. At the cap of 4% an hour, a pair that sets the premium on an empty book could bankrupt one of its accounts. A payment
  therefore waits for a fresh mark, at which the payer can close.
- An account under water needs levels as well, from its equity. Otherwise each small report must visit all waiting accounts again.
- A move keeps its target, since closing steps are relative to it. Restarting on each report would repeat the search for ever in a noisy crash. It ends
  early only if a report takes back more than half of the maintenance rate, or a market stops being fresh.
- The next move waits for the review of the last. To keep traders from stalling the marks that way, each account that a block changes gets a free review.
- The search is bounded, so review levels decide in which block a group closes. The audit compares every event, so the reference model has the levels
  too. The invariant checker does not, and checks solvency after every step.

## What is worse

- Winners are deleveraged in gaps that the fund used to absorb, and the fund has no ordinary expense left. What it should be spent on is open. Any payment
  that depends on trades brings X45 back.
- A group that a report bankrupts meets the book before that block's cancels. Its fills are checked against the report, through held equity.
- Version 3 wrote off a loss that profit at a wrong paused mark had hidden (X34, X40), so a short in the paused market lost nothing. That was a payment
  by the fund too. That short then closed at the long's bankruptcy price on the way back: 200 of its 1,000 USD in the test.
  [Kept profit](kept-profit.md) ended that.
- A gap that crosses the levels of more than about 50,000 positions takes several blocks even if nobody is bankrupt. Matching waits in the markets that moved.

## Privacy

The published price is the report, so the public result, the HTTP API, the gateway and both SDKs are unchanged. The price band is around the report, and
reads use it while a mark lags. `PriceGap.NoReadShowsWhereTheMarkWaits` compares two worlds whose clusters differ. An order's margin is still checked at
the lagging mark, so a holder can probe it. It learns the price at which groups are closing in that block.

## The cap on open interest

`max_open_interest` is a notional, so a rising price tightens it. A fill that would exceed it is not filled up to the cap, because that size would give
the open interest exactly. A market without a cap keeps its encoding. One with a cap starts with four bytes that were never a valid length of a name. A spare
bit of a number was rejected, because a stored vote may hold any invalid number.

## Checks

| Check | Result |
|---|---|
| Colluding accounts, 2,000 seeds, version 3 | A coalition gains in 1,549: through a deleveraging first at seed 1, through its own bid at seed 5 |
| The same, 30,000 seeds, now | None |
| 400,000 random gaps, which left bad debt 16 times in version 3 | No bad debt |
| `Promises.HoldThroughGapsPausesAndSettlements`, 61,500 scenarios | No violation. Seed 10085 is among them, but its draws have changed |
| A withdrawable amount right after a restart, with a settlement that waits | Right: `Deficit.WithdrawableAmountCountsAnAnnouncedPriceRightAfterDecoding` |
| `tuvalo replay` on both reference traces | All 6,191 and 7,004 fills are equal |

The comparison with the model agreed on 4,000 seeds and still missed a bug, since both had it and small states finish each move in one block. With limits
of a few units per block it failed at seed 16: a vote on margin tiers queued accounts in mid-move without checking them. Half of its seeds now use such limits.
