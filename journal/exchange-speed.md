# The exchange's speed

All figures: one core of a 32-core AMD EPYC virtual machine (1 MiB L2, 32 MiB shared L3), g++ 12 -O2, jemalloc. Other builds
ran on the machine throughout, with a load average of 4 to 50, and identical runs differed by up to 2x. Only comparisons
made alternately mean much. "Corpus" is the 200,000-message `normal` trace of the matching benchmark. "Cascade" is the
generated 40,000-account, 120-market cascade at 150,000 actions/s (1.5M events).

## The problem

The first version checked margin in constant time from a per-account cache, and I expected 10M events/s. It ran the corpus
at 1.4-2.3M and the cascade at 1.2-1.4M. A two-trader workload ran at 7.5M, so the cost was cache misses, not arithmetic.
The top symbol on the corpus was the binary search for a used client order id, because that corpus draws ids at random.

## What was tried

| Change | Before | After | Kept |
|---|---|---|---|
| Replay parses 262,144 events ahead instead of one block (corpus) | 1.7-2.3M | 2.6-3.4M | yes |
| Group prefetch of the next 32 actions, as first written (corpus) | 2.6-3.4M | 2.9-4.1M | see below |
| The same with the deleted prefetches restored (corpus, medians of 30, two rounds) | 4.5M, 4.9M | 6.1M, 5.6M | yes |
| Action prefetch as a whole, 400,000 accounts with uniform traffic (three runs) | 2.2-3.1 us | 1.1-1.3 us | yes |
| Also look up each new order's price level while prefetching (cascade, median of 5) | 1.86M | 1.68M | no |
| Prefetch accounts in review, ranking, liquidation and sweeps (cascade's worst block, two rounds) | 24, 36 ms | 16, 18 ms | yes |
| Link-time optimization (corpus, best of 30) | 6.0M | 6.2M | no |
| Pages of 16 price levels instead of one B-tree entry per level (cascade, three rounds) | 1.53, 1.55, 1.41M | 1.82, 1.55, 1.80M | yes |
| The same on the corpus | 5.0, 4.7, 5.7M | 4.8, 4.2, 5.3M | |
| jemalloc `thp:always` (cascade) | 1.3-1.7M | 1.8-2.0M | a process option, not this library's |

**GCC deleted the prefetches.** A helper that only calls `__builtin_prefetch` has no visible effect, so GCC drops the call.
I first concluded that prefetching hardly helped, and tried a second strategy for the id search that measured worse. Counting
`prefetcht0` in the disassembly showed three in the whole function. An empty `asm volatile` in `prefetch_line` keeps them.

**Pages are a trade-off.** They win where quotes are dense, as market makers' are, and lose about 7% on the corpus,
presumably because its few resting orders are far apart. The version with one entry per level is the parent of the commit
"Group price levels in pages".

## Against liquibook

Seven alternating runs of each, on pre-parsed messages, before the change to pages. Both liquibook drivers gave the
reference's fill count on `normal`.

| Events/s, median (range) | `normal` | `flash-crash` |
|---|---|---|
| This exchange, with margin, id checks and events | 3.9M (3.7-4.3) | 4.3M (4.1-4.8) |
| liquibook `SimpleOrderBook<5>`, set up like the corpus's own adapter | 3.4M (3.1-3.8) | 4.1M (3.7-4.2) |
| liquibook's bare `OrderBook`: no depth, no id lookup, no reports | 13.4M (12.3-19.4) | 16.4M (15.7-22.8) |

The goal was twice liquibook, and it is missed: about 1.1x. The profile is now flat. The level tree is about a quarter, the
used ids a sixth, and the rest is spread over prefetching, the order table, margin and events. One core still has several
times the 400,000 orders/s that the chain needs, so I stopped there.
