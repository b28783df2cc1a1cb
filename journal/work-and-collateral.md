# Work and state in the exchange

Figures are processor time of one core of a shared 32-core EPYC virtual machine, g++ 12 -O2, at load averages of 20 to 45, one run
each. Identical runs differed by up to 1.5x. Blocks have 7,500 actions, 120 markets and 40,000 accounts unless stated.

## The problem

Version 1 had one pool of match steps per block and one table of orders, first come, first served. Refused fill-or-kill orders
emptied the pool for free, which also stopped every stop order. Reduce-only orders filled the table with 1 USD. Cancel-all and a
deleveraging ranking had no bound.

## The rule

Collateral gives each account a share that nobody else can use, and the shared rest is bounded per block.

| Worst block, or snapshot | 0.3.0 | Version 2 | Version 2, ten times the accounts |
|---|---|---|---|
| 7,500 refused fill-or-kill orders | 317 ms | 17 ms | 25 ms median; see below |
| Cancel-all of 131,072 orders; of 32 such accounts | 59; 3,395 ms | 2; 4 ms | The table holds no more |
| Every account cancels 25 orders | 74 ms, 187,500 events | 25 ms, 12,271 events | 39 ms (10 orders each) |
| Every account's dead-man switch fires | 13 ms | 8 ms | 16 ms (10 orders each) |
| Deleveraging, 1; 60; 120 positions each | 5; 197; 895 ms | 5; 19; 13 ms | 8 ms (1 position), 25 ms (12) |
| Every account's stop fires, 1; 120 positions each | 5; 23 ms | 7; 26 ms | 10 ms (1 position) |
| A stop after 8,192 accounts filled the table | Refused | Accepted | Accepted |
| 1,000 ids with gaps per account | 962 MB | 14.5 MB | Not run |
| 100,000 unfunded accounts set every leverage | 748 MB | 17 MB | 169 MB, of which 45 are the accounts |

On a devnet with proof `none`, a trader with a stop kept 7,857 USD with or without 400 refused fill-or-kill orders a second, and a
market order filled 200 of 200 lots. With one validator, a maker placed 131,072 orders at 45,000 a second. During its cancel-all, other
traders at 2,000 orders/s had a finality p99 of 54 ms, against 53, and the longest gap between blocks was 54 ms.

## Choices

The rejected options were reasoned about, not built.

**Match steps.** A pure share by collateral gives each of 40,000 equal accounts 1.6 steps. A pure allowance per account does not
bound the block. A real step removes an order that someone had to place, so the shared pool cannot be emptied block after block.
A failed fill-or-kill check can, so it has a pool of its own, and it adds up sizes before it values any account.

**Cancel-all.** Cancelling part now and part later would let the rest fill. Each list of orders has a generation instead, and advancing
it cancels the list in constant time. Removal follows the list, whose order version 1 never stored. Sorting by id would be the
unbounded step again, so snapshots now store that order, at 8 bytes per order, and the first block of version 2 normalizes it.

**A full table.** A price per entry that rises with occupancy fails: collateral can be traded away once the orders rest, and enforcing
the higher price later would let anyone cancel honest orders. A reserve divided by share of deposits needs no such enforcement.

**Ids.** Merging old gaps would keep one run per account, but would refuse unused ids as duplicates, which tells a client that its
order executed. So fewer runs are kept, by collateral, and they are stored as variable-length differences. The cost is a shorter memory
for a small account with random ids.

**Deleveraging.** An index by entry price needs no ranking, but drops leverage from the rule and costs every fill a tree update.
The ranking is built in a heap across blocks instead, and kept while the cascade lasts. The cost is time: with 120 positions in every
account and empty books, 5,000 bankrupt accounts take over 10 s, and 205 of them are done after 5 s.

**A stop that is already due.** Accepting all would turn a mistyped trigger price into a market order. It is refused only if no mark
that its sender can have seen would let it wait.

**Block time.** I built handling for backward steps, and removed it when consensus guaranteed that there are none.

## What is left

- A taker unlinks the cancelled orders before the next open one, without a bound. Sending a taker through all 120 emptied books
  right after the cancel-all of 4,194,304 orders took 1,975 ms, and 397 ms once levels were loaded in lockstep. It is 17 ms for one
  account. A bound would have to refuse the taker.
- Accounts' own steps add to the shared ones. At ten times the book, the fill-or-kill orders of 100 accounts with 1 billion USD each
  could fill, and three blocks took over 50 ms, the worst 284 ms for 167,000 fills.
- Settings stay after their collateral is withdrawn, because resetting them would silently change a trader's margin mode.
