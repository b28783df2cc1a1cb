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

## Second pass

Load averages were 55 to 120.

**Fills.** Accounts' own steps added up without a limit. At ten times the book, the fill-or-kill orders of 100 accounts with 1 billion USD
each could fill, and one block took 284 ms for 167,000 fills. Settling a fill takes another 8 to 12 µs. Own steps now shrink once 4,096 are
matched, and shared steps close to new orders at 8,192. The same case has 14,000 fills and 32 ms in its worst block.

I first gave each account a reserve by its share of all deposits. The auditor cannot know that sum, and neither can a trader, so the reserve
follows collateral alone. A hard limit of 8,192 would also bound a single sweep, but would cut off orders that 0.3.0 fills.

**Recycled collateral.** One deposit could visit any number of accounts. This is what it left in each:

| Kind | Before | Now |
|---|---|---|
| Ids | Up to 2,047 runs, 49 KB in memory, because only the next order trimmed them | At most 63 runs after 1,024 blocks |
| Settings | One per market | 16 idle markets after 1,024 blocks. Each reset has an event |
| Dead-man switches | One per market, for up to 49 days | A withdrawal must leave their collateral |
| Unused positions | The vector's capacity | Freed after 1,024 blocks |
| Orders and triggers | 16 after a withdrawal, 64 after losses | Unchanged |
| Streams | Expire after 40 blocks | Unchanged |

Holding back collateral for settings was rejected: no action removes a leverage, so the last dollars could never leave.

**Skipping cancelled orders.** The case is a taker in each of 120 books right after the cancel-all of 4,194,304 orders.

| Option | Worst block, ms | Kept |
|---|---|---|
| Follow the links | 274-474 | Until a sixteenth of the table is skipped |
| Scan the orders' memory, prefetch neighbors and unlink each | 412, 453 | no |
| Scan twice, and drop a level without open orders as a whole | 87-148 | yes |
| A budget, past which takers are refused | Not built | A stop or a liquidation that meets the limit loses its fill, and anyone could arrange that. Exempting them removes the bound |

A level that keeps an open order is still unlinked one order at a time, so the worst case remains that of the second row.

Prefetching each turn of deferred removals took a median block from 2.5-3.2 ms to 1.7-2.2. A deque instead of a list of
cancelled lists changed nothing (22-24 ms against 22-26 for 7,500 cancel-alls), and was not kept.

**Deleveraging** 5,000 accounts with 120 positions each takes 600,000 fills, and 1,381 accounts still wait after 10 s. No block exceeds 19 ms.
At 4,096 fills per block the floor is 7.3 s, and those fills already take most of a core to settle, so the budget stays.

| Ten times the case | Worst block, ms |
|---|---|
| 400,000 accounts use 130 ids with gaps each; the snapshot stays at 112-138 MB | 22 |
| Cancel-all of 10 full makers | 4 |
| The funding hour of 400,000 accounts with 12 positions each | 1 |
| A crash of 400,000 accounts with 1; 12 isolated positions each | 13; 19 |
| A moving price, 400,000 accounts with 12 positions each | 6 |

### On a devnet

One validator, proof `none`, 40,000 accounts. Other traders sent 2,000 orders/s, and none of theirs was refused or dropped in any run.
The limits are 1.5 times the control's p99 and a gap of 100 ms. The drivers and other builds shared the machine, so a miss may be the machine's.

| Case | Their finality p99 per run, ms | Longest block gap per run, ms |
|---|---|---|
| Control | 59-61 | 61-97 |
| 6,000 registrations a second, proofs checked one at a time | 168, 115 | 163, 93 |
| The same, [proofs checked in batches](execution-steps.md#three-copies-at-400000-orderss) | 70 | 76 |
| Every account cancels 25 orders, at 60,000 actions/s | **358, 319, 104** | **246, 202**, 81 |
| Every account's dead-man switch fires | 80, **207** | 81, **197** |
| 10,000 withdrawals a second | 72, 76 | 64, 72 |
| 20,000 reads a second | 65, 62 | 69, 73 |
| Cancel-all of 1; 4 full makers | 63, 59; 63, 63 | 62, 59; 59, 60 |
| Ids with gaps, offered at 120,000; 40,000 orders/s. The process grew from 201 to 738 MB in the second | **463; 124** | **349; 179** |
| Unfunded accounts. Admission held them to 500 actions/s, so the run ended while they registered, at 201 MB | 71 | 80 |

## What is left

- One order can fill 65,536 others, and skipping cancelled orders is bounded only by the table.
- An account's own record is never deleted. Each costs its sender a deposit.
- Switches whose collateral is lost in trading stay until they fire.
