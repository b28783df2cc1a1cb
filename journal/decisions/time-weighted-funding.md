# Funding from the time-weighted premium

**Problem.** The premium was sampled in the first block of every 5 s ([X50](../bugs/x50-predictable-funding-samples.md)). Any fixed schedule has that flaw. Measuring more often costs work: an impact price visits up to 4,096 orders and simulates their owners' margin, and there are 120 markets and 20 blocks a second.

## Options

| Option | Why not |
|---|---|
| Random instants, seeded by block time or a block hash | The leader chooses both. An idle chain's block times are predictable to a few milliseconds, and a trader on a quiet chain knows the hidden state too. Reasoned, not built |
| Markets take turns within a budget, and a skipped market keeps its last premium | A trader who fills other markets' books with small orders decides when a market is skipped. A bid that is measured once is then held for about 30 blocks. Reasoned, not built |
| Weight each order in a 5 s sample by its age | Makers who replace their quotes every 100 ms would count for 2% |
| Measure every market at the end of every block | My first design. It still has a predictable instant: place the bid just before one block's cutoff, and cancel it first in the next. The bid is in every measurement, and a taker can meet it for a millisecond or two |
| **The same, counting only orders that rested through the whole block** | Chosen |

A block's actions arrived between the previous block's time and its own. An order that rested through the block was therefore exposed to every taker of exactly the interval by which its premium is weighted. The interval is split at the hour, and capped at 5 s so that a halt is still not charged.

Skipping new orders biases a premium slightly toward zero, since the next older quotes count instead. They cost no budget, because their placement has paid for the visit, so they cannot hide older orders.

An `Order` fills its cache line, so "entered in this block" is a bit vector by order index, which each block clears. It is in no snapshot.

## Bounded work

A market may visit 64 orders, and then what is left of 16,384 shared ones, up to 4,096. A side that runs out counts as zero, as a thin side does. So no arrangement of orders gives an instant more than its duration. It can only suppress the premium of a market that needs more than 64 orders, and that takes 16,384 orders priced through the mark, where the old limit took 4,096. A market whose best quotes straddle the mark visits nothing.

`exchange_bench`'s `measure_premiums` times a whole block without actions, with 120 markets whose bids are all above the mark. Three runs, on one core of a 32-core virtual machine with a load average near 100:

| Bids in each impact price | Time per block |
|---|---|
| None above the mark | 8 µs |
| 5 | 96-99 µs |
| 100 | 2.7-3.5 ms |
| 4,096, so the budget of 24,064 visits runs out | 6.2-6.9 ms |

A visit costs about 270 ns, most of it presumably the simulated fill. The old rule paid this once in 100 blocks, and up to 491,520 visits then. So books of many small orders that are all priced through the mark now cost up to 7% of a 50 ms block at 100 orders each, and 14% at the limit. The next step, if a profile shows it, is to skip the simulation for an owner who is far above its initial margin.

## What remains

An order's owner was first valued only at the end of the block, so it could withhold the margin of its bid in between. A tester confirmed that, and it is fixed ([X60](../bugs/x60-funding-counts-bid-without-margin.md)).

The payment still falls on whoever holds a position at the hour, as on other venues.
