# The price and extent of a forced close

## The problem

[Moving marks](mark-moves.md) closes a group just before it would be bankrupt. Version 4 then assumed that the group had nothing left: it closed every position, at the price that used up all equity.
That is false once stale bids have paid more than the mark ([X73](../bugs/x73-solvent-account-deleveraged.md)), after a vote on margin rates ([X75](../bugs/x75-margin-vote-takes-all-equity.md)) and at the floor of a pause.
And the book's share of a turn depended on what the block had left ([X74](../bugs/x74-last-groups-of-a-block-are-deleveraged.md)).

## The rule of version 5

A turn has one goal, checked after every fill: maintenance margin at the marks and, in a move, also at the reports, with no closing step left. The book's limit is the bankruptcy price within the band around the mark.
Deleveraging is at the mark. Only a group that the reports bankrupt pays more, up to its market's report.

A move still ends. After a turn its group has a later closing step or none, or the block's budget is used up. And no equity is negative, because no price is worse than the bankruptcy price.

## Options

These were weighed by reasoning, except where a number is given.

| When the rest is deleveraged | Result |
|---|---|
| Whenever the book ends | The other side loses the part of the move that the restored equity could pay |
| Only at the group's own closing step | Bids of one lot above the mark move that step, and gain a new allowance each time |
| **At its closing step, or once it has used its allowance** | Chosen |

| Price | Result |
|---|---|
| The bankruptcy price | X73 and X75 |
| Always the mark | Simplest. But a bankrupt group could fill its allowance with small bids, and keep what stale bids had restored, at the winners' cost |
| **The mark, or for a bankrupt group its bankruptcy price between the mark and the report** | Chosen |

| Allowance on the book | Result |
|---|---|
| Half of what the block has left | X74 |
| 2,048 steps for each group | Equal, but each sub-account of 250 USD gets as many ([X57](../bugs/x57-trader-freezes-marks.md)) |
| **16 steps plus 1 per 25 USD of notional, up to 2,048** | Chosen. A turn that the block's budget cuts short has none left for deleveraging, so waiting needs no state |

## Keeping version 4

Each difference is a flag of `Rules`. The exchange's encoding has the format 5 from the first block of version 5, so a decoded state knows its rules.
`Property.Version4HasTheEventsViewsAndStatesOfItsRelease` pins a hash of every event, view and encoded state of 100 seeds, computed with the libraries of release 0.6.0. The hashes of 2,000 seeds were equal too.

## Checks

| Check | Result |
|---|---|
| `tuvalo replay` on both outside traces | All 6,191 and 7,004 fills are exact |
| The engine against the reference model | Equal on 3,000 new seeds in each of two configurations, and on 2,000 across the upgrade |
| Random scenarios of the promises and guarantees | No violation in 246,000, nor in 30,000 seeds of collusion |
| The same checks under version 4 | Random search finds 10 kinds of violation. The band and the allowance fail only in directed tests |
| `tuvalo check --strict` | Passes on a new chain, on a chain of release 0.6.0, and across an upgrade under cascade load (44,000 orders) |

The random runs precede one later change, to when `is_liquidating` ends. With it, 1,000 seeds of each property and promise test pass.

## Cost

Three alternating runs on a machine with a load of about 180 on 32 cores. The differences are within the noise.

| Benchmark | Before | After |
|---|---|---|
| One action (µs) | 1.14, 1.23, 1.24 | 1.25, 1.29, 1.12 |
| Worst block of a cascade of 220,000 accounts (ms) | 55, 28, 41 | 46, 33, 42 |
| Blocks of that cascade | 205 | 188 |
| Sweep (ms) | 13.1, 7.1, 7.2 | 8.8, 6.0, 6.3 |
