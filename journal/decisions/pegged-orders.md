# Orders pegged to the oracle

## Problem

The book is private, so a trader cannot join the best price, and a maker must requote on every report. A report must not cost time per pegged order.

## The structure

Each side of a market has a second radix tree, keyed by the offset. A report changes one number per side, and readers merge the two trees. OpenBook v2's book iterator, which comes from Mango v4, was read as prior art: it also
merges two trees, and leaves an order past its limit for a taker to remove.

An order still fills one cache line. Its offset takes the price field, and the limit and the expiry are in a B-tree that only such orders touch.

`exchange_bench --benchmark_filter=price_update` times a whole block that reports 120 new prices, with 1,000,000 resting orders and no positions. Processor time of 1,000 blocks, one run, on one core of a 32-vCPU EPYC machine at a load of about 45:

| Book | Mean | Worst |
|---|---|---|
| No pegged order | 94 us | 1.1 ms |
| Half pegged | 101 us | 1.1 ms |
| Half pegged, and 100,000 trailing stops | 131 us | 0.6 ms |

The worst block is the same without pegged orders, so they do not cause it. Its cause was not looked for.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Offset | Basis points; ticks | **Ticks.** Basis points round to equal prices differently at each report, so levels would merge and split |
| Reference | The mark; the report | **The report.** A lagging mark is private, and fills would show it. The report is also the price that a move is heading for |
| Past the limit | Rest at the limit; skip it; cancel it when met | **Cancel when met.** Resting at the limit moves orders between the trees on each report. Skipping lets orders that cannot fill cost every taker a step for ever |
| A tie with a fixed order | By time of entry; fixed first | **Fixed first.** Time across both trees needs a sequence in every order, which has no room. A pegged order also reaches its price only with the last report |
| A report crosses the book | Leave it crossed; match at the report; match at the block's end | **The block's end.** Left crossed, two traders who agree would not trade, and only a prober would gain. Matching at the report would pass the block's cancels, which are promised to come first |
| Who takes | | The pegged order, since it moved. It passes every check of a changed order, so a delisting, the band, margin and the cap on open interest all apply |

A crossed book always has a pegged order, or one that [cannot fill](../bugs/x68-dead-peg-refuses-post-only.md), at the top of one side, so the search for it takes constant time.

## Limits

- A pegged order that takes loses its time priority for the remainder.
- An order whose owner lacks margin stays until a taker meets it, and until then refuses post-only orders that would cross it.
- A change sets the limit and not the offset.

## The encoding

Stored updates, snapshots and gateway journals hold `PlaceOrder`, so the new fields follow a marker byte and are absent while unset. A new action would have needed a second accepted event and a second view in every client.
The cost is that the struct grew from 48 to 88 bytes in memory.

## What plain orders pay

On the matching corpus's `normal` trace, whose fills stay exact, callgrind counts 237.7M instructions in `Exchange::apply` with all the new order types, against 224.2M before: 6% more. Most of it is in a placement: the tests of the new fields, the
copy of the larger event, and the second tree's best price. The medians of 21 alternating runs on a loaded machine were 2.83M events/s against 2.91M, and 2.79M against 2.71M on `flash-crash`, so the noise hides it. Both builds predate the
[chunks of used ids](client-order-ids.md). Prefetching the replay's next 32 events, which grew with the struct, gave -6% and +20% on the two traces in such a run, and was not kept.
