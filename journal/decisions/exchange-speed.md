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

**GCC deleted the prefetches.** A function that only calls `__builtin_prefetch` has no visible effect, so GCC drops the call.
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

The goal was twice liquibook, and this first pass missed it: about 1.1x. The profile looked flat. The level tree is about a quarter, the
used ids a sixth, and the rest is spread over prefetching, the order table, margin and events. One core still has several
times the 400,000 orders/s that the chain needs, so I stopped there.

## Second pass: count instructions

A flat profile does not mean that there is no headroom. callgrind counted 1,562 instructions and 8.7 simulated branch
mispredictions per corpus event. An event needs one or two hash probes, a 64-byte order, six links, two margin products and
one 104-byte event record. I estimate that floor at 300 instructions and one misprediction (the kind of the action), which is
15-20M events/s here. liquibook's bare book, at 13-16M, agrees. The machine exposes no cycle counters.

Each row adds one change to the row above. Rates are millions of events/s: medians of 15 alternating runs, each a new process,
at a load average of 14 to 40. Single runs lay up to 35% below and 50% above their median, so a step under 5% is noise. The
instruction counts, per event of `normal`, do not depend on load. State hashes and fill counts are equal in every row.

| Change | Instructions | `normal` | `flash-crash` |
|---|---|---|---|
| Start | 1,562 | 3.9 | 4.0 |
| First-tier initial margin in 64 bits | 1,434 | 4.2 | 4.2 |
| Radix tree of price levels, cached best level | 1,258 | 4.7 | 4.4 |
| Scattered ids buffered behind a Bloom filter and merged 72 at a time | 1,168 | 6.0 | 5.4 |
| Empty directories stay while in an 8-entry cache | 1,113 | 6.6 | 5.2 |
| Order entry flattened, events constructed in place | 1,000 | 6.9 | 5.5 |
| Prefetch batch split by kind with fewer branches | 1,000 | 6.7 | 5.4 |
| Adding and removing an order inlined | 974 | 7.0 | 5.4 |
| First id run inline, accounts aligned to cache lines | 969 | 7.1 | 5.5 |
| Order table of 8-byte slots that can be prefetched | 888 | 7.3 | 5.9 |
| Id buffer released when a counter restarts | 889 | 7.3 | 5.9 |
| 64 cached directories, the best found with a bitmap | 880 | 7.2 | 7.4 |
| Order table at most a quarter full, not half | 878 | 7.3 | 7.8 |
| The corpus's own liquibook adapter, `-O3`, glibc malloc, in the same rounds | | 3.3 | 3.6 |
| The same with jemalloc | | 3.4 | 4.1 |

That is 2.2x liquibook on both traces. With jemalloc under liquibook too it is 2.1x and **1.9x**. liquibook's reports went to
a ring buffer on the same thread, and its fill counts were the reference's.

Start against end on an otherwise idle virtual machine of the same kind, three alternating rounds. Its host still had other
tenants. Each corpus figure is the median of five runs.

| | Start | End |
|---|---|---|
| `normal`, M events/s | 2.8, 2.6, 4.3 | 6.4, 7.8, 8.1 |
| `flash-crash`, M events/s | 3.3, 4.3, 4.4 | 6.8, 7.6, 7.8 |
| Cascade, M events/s | 1.57, 1.54, 2.07 | 2.16, 2.28, 2.72 |
| Cascade's worst block, ms | 22, 20, 19 | 23, 16, 18 |
| 40,000 accounts, ns per action | 864, 874, 683 | 582, 791, 515 |
| 400,000 accounts, ns per action | 1,086, 1,165, 740 | 872, 883, 718 |
| The same, process peak in MiB | 625 | 748 |
| Sweep of 40,000 orders, ms | 25, 26, 20 | 27, 24, 22 |

Three earlier rounds gave the start 3.8-4.2M on `normal`, so the fair gain there is about 1.9x, not 2.8x.

### What failed

- **I tuned on one trace.** With 8 cached directories `normal` was nearly twice as fast, and `flash-crash` only 1.45x. Its
  thin book spans about 40 directories, so most orders evicted one. Keeping empty directories had even made it slower.
- **Id buffers cost memory.** One jump in an account's ids allocated 640 bytes that stayed for 72 orders, and the
  400,000-account peak rose to 841 MiB. Releasing the buffer when a counter resumes gave 715; the emptier order table adds 33.
- **A half-full order table** coincided with a regression at 40,000 accounts, from 588-700 to 789-875 ns per action, where the
  table is 42% full. It was gone after the last two rows. I did not separate the cause from noise.
- **A stall that was not one.** perf put 16% of placing an order on the load that returns its result, which cannot be
  forwarded from a narrower store. Building the result in a register changed nothing (669-705 against 583-698 ns), so the
  samples were presumably earlier cache misses. Not kept.
- **No prefetching at all** was no faster even on the corpus's 2,000 accounts (6.6M against 6.9M), so there is no size threshold.
- The split of the prefetch batch, the inlining and the inline id run each gain nothing measurable on the corpus.

### Costs and what is left

An order alone in its range of 1,024 prices now holds a directory as well as a page: 528 bytes instead of 264. A third radix
level would have removed the directory cache, but would have added to that worst case again.

The engine is still at about three times the estimated floor in instructions. What remains is spread over the entry checks,
the prefetch pass (15% of the time), recomputing the key's hash at each use, and pool indexing. Sweeps and liquidations did
not gain: their time goes to fills and cache misses, which this pass did not touch.

## Third pass: a book of 1.1M orders

The goal was half of the corpus's rate. The trace places 1.1M orders of 40,000 accounts over 100,000 prices, and then sweeps 40,000
orders four times. Release 0.3.0 replays it at 1.1-1.6M events/s and this pass at 2.2-3.0M, while the corpus ran at 6.5-8.7M in the same five
alternating rounds, at a load average of 23 to 31. That is 0.31 of the corpus, so **the goal is missed**.

Each row adds one change. They are `measure_large_book` with 40,000 accounts, in millions of placements per second of processor time,
three alternating runs. In the second column every placement is matched by one fill.

| Change | Placing | With sweeps | Kept |
|---|---|---|---|
| 0.3.0 | 1.70, 1.53, 1.61 | 0.49, 0.47, 0.51 | |
| Version 2: levels of 8 bytes, holders in a bitmap | 1.79, 1.54, 1.94 | 0.72, 0.52, 0.70 | yes |
| Prefetch a new order's level and its last order, above 32,768 orders | 2.41, 2.63, 3.64 | 0.51, 0.55, 0.65 | yes |
| A sweep walks 64 levels in lockstep and prefetches table slots | 2.42, 2.43, 2.78 | 0.70, 0.76, 0.75 | yes |
| Transparent huge pages for the pools and the order table | 1.70, 1.65, 1.60 | 1.11, 1.06, 1.07 | no |

**Huge pages misled me.** The next binary in each round placed 3.7-5.6M, and I could have credited its unrelated change. It was reusing
the huge pages that the previous process had just freed. After a pause of 4 s the same binary gave 1.45-1.49M, and 2.5-3.6M without the
`madvise` call. The kernel's page clearing was then the top cost, presumably because the host backs a whole 2 MiB page on first touch.

Two more changes are within the noise and were kept: the table's shards double at staggered loads between a quarter and a half, and a
placement writes its page's bitmap only for an empty level. Batches of 64 actions gained nothing.

Of the remaining 365 ns per event, placing takes 135, prefetching 65, the sweeps 70, page faults 50 and rehashing 20. The goal allows about
260. The next step would be to fault pages in and grow the table off the execution thread.

## The worst block of a crash

With 22,000 liquidations and no orders (`measure_cascade`), the worst block fell from 9.4-11.3 ms to 4.9-7.9, mostly because version 2
halves the fills per block. With 220,000 it was 129 ms, and 23 in the variant with less discovery below.

In the generated cascade with 20,000 liquidations, the first block also carries a burst of 17,000 actions (4-7 ms) and the stops. Its
end took 9.8-16.4 ms. Giving review only what discovery leaves, and erasing crossed levels as one range, gave 9.7-13.9, and 14-20 ms for
the whole block. A third less discovery per block gave 9.4-11.6, but only 7,248 of 11,000 accounts were then liquidated within ten blocks,
so it was not kept.

## Fourth pass: the large book again

`perf annotate` showed that GCC cleared each order's entry and then copied a temporary into it, with four failed store forwards. A constructor removed
both. Compacting a shard without branches before it doubles halved the rehash (519 to 270 samples). Five alternating rounds of `tuvalo replay` on an
idle machine, in millions of events/s, with equal state hashes:

| | Large book | Corpus | Ratio |
|---|---|---|---|
| Before | 3.29 (3.05-3.36) | 8.6 (7.4-9.8) | 0.38 |
| After | 3.65 (3.61-3.73) | 9.9 (9.7-10.0) | 0.37 |

**Half is still missed**, because what helps one trace helps the other. Half would be 203 ns per event, against 274. By the profile, placing takes 80, the 160,000
fills 64, prefetching 55 and page faults 52. The faults are at this machine's floor of 0.55 ms per MiB: `MADV_POPULATE_WRITE` saves a fifth of that, and fresh huge
pages cost 2 to 5 times as much (`thp:always` gave 1.5M against 2.4M). The goal would just be met if prefetching, which waits on about six TLB misses per placement, were free.

## The costs that version 4 added

Funding, the valuation for [X60](../bugs/x60-funding-counts-bid-without-margin.md) and the cascade's longest block had been measured on a machine at a load average near 70.
This is an idle 32-vCPU EPYC machine, with four alternating runs of `226d7f81` and of the changes below.

| | Before | After |
|---|---|---|
| Cascade replay, M events/s | 2.14-2.30 | 2.14-2.39 |
| Its longest block, with 40,000 accounts and the block's actions, ms | 30.9-31.9 | 28.6-32.4 |
| `measure_scale`, 40,000 accounts, ns per action | 671-748 | 651-771 |
| `measure_cascade`, 22,000 liquidations, longest block, ms | 8.9-11.1 | 8.1-11.1 |
| Funding with 5 orders through the mark in each of 120 markets; with 4,096, ms per block | 0.09; 3.5-4.6 | 0.08-0.09; 3.2-4.6 |

The changes are one inlined pass over an account's positions, maintenance margin in 64 bits, no 128-bit division for funding that is zero or for a mark's step, and an account of five
cache lines again after [kept profit](kept-profit.md) had made it six. Together they gain 4% between the replay's medians, **which is within the noise**, so none was measured alone.

The profile of the replay shows why:

- Valuing an account at its first action, which includes X60's cost, is 5% of the engine's time. A maker that cancels also places, and needs that valuation anyway. The 13% came from a benchmark whose
  cancels are by random accounts. So deferring the valuation was not built.
- Funding takes 0.01 ms in an ordinary block, and up to 0.3 ms in the cascade. Prefetching the makers made deep books 10 to 30% quicker and the usual shallow ones 20 to 30% slower. It was not kept.
- The cascade's first block spends 21 ms on finding, checking and closing accounts, and 6 ms on 4,096 trigger orders. Later ones spend 7 to 12 ms on 4,096 closing steps. That time is cache misses in a dozen functions.
  The largest part, a quarter, values and checks accounts again after each step.

One copy of the state costs 0.43 µs per order in that replay.

## Fifth pass: toward the speed of release 0.5.0

On an Intel Xeon (2 MiB L2), version 4 replayed the corpus at 0.76-0.78 of release 0.5.0's speed. Each row adds to the row above. A figure is the best of 9 to 21 runs, each a new process on one core, over the
best of 0.5.0's runs in the same rounds. Other jobs kept the machine at a load of 80 to 200, where medians moved by 15% and best runs by about 2%. Fills and state hashes are the same in every row.

| Change | `normal` | `flash-crash` |
|---|---|---|
| Start | 0.77 | 0.76 |
| `[[gnu::hot]]` on order entry | 0.83 | 0.81 |
| A new order is constructed in its slot | 0.83 | 0.79 |
| One search of the used ids per order, not two | 0.85 | 0.82 |
| Prefetches of a fixed size are unrolled, and placements are selected without a branch | 0.85 | 0.84 |
| The replay prefetches its next batch of events | 0.88 | 0.84 |
| No bit field beside `generation`; a cursor in one register; positions found in two words; pools of pointers | 0.88 | 0.91 |
| [Chunks of ids with a permutation](client-order-ids.md#a-permutation-in-each-chunk) | 0.92-0.95 | 0.91-0.93 |
| The switches' tests inline, and a clamp in 64 bits | 0.93-0.95 | 0.92-0.94 |
| The replay prefetches one event per event instead | 0.99 | 0.96 |
| The valuation out of line, and the insert of an id flattened | 0.99 | 0.96 |
| A compaction that would keep every run loads none | 0.99 | 0.96 |
| `-O3` | 1.01 | 0.98 |
| A chunk's ids are counted, not bisected | 1.03 | 0.98 |
| `-fno-tree-slp-vectorize` | 1.04 | 0.99 |

The two rows about the replay, 4 to 7% together, speed up only `tuvalo replay`, which has no such prefetch in 0.5.0. The others are in every validator.

Release 0.5.0 against `9adc103a` on an otherwise idle 32-vCPU AMD EPYC virtual machine, one core, five alternating rounds, in millions of events/s. A round's figure for the corpus is the median of nine runs.
The last two traces were not tuned to: `scripts/write-large-state-trace --orders 600000 --rate 150000`, with and without `--steady`.

| Trace | 0.5.0 | Now | Ratio of the medians |
|---|---|---|---|
| `normal` | 6.31 (6.03-6.48) | 5.78 (5.49-5.96) | **0.92** |
| `flash-crash` | 5.60 (4.37-6.63) | 5.68 (5.54-6.01) | 1.02, within the noise |
| 400,000 accounts, orders and cancels | 1.64 (1.59-1.65) | 3.79 (3.30-3.96) | 2.3 |
| 400,000 accounts, a growing book | 1.25 (1.16-1.32) | 2.28 (2.16-2.44) | 1.8 |

So **the goal is missed on that processor** for `normal`. It was not profiled there. Most of the gain on the generated traces predates this pass, which added 10 to 30% to them on the Xeon.

**GCC took the order path for cold.** Its static estimate lowers a block's frequency at each early return, and a placement has dozens. So the code after the checks was optimized for size:
`rep movs` copied the event, twice, and `div` divided by 10,000. Both showed only in `perf annotate`, because callgrind counts each as few instructions.

**Three loads waited for narrower stores:** the copy of a new order, its `generation` beside the flag bits, and a cursor of two words that GCC reloaded as a vector. Constructing the order in its slot gained nothing
until the bit field was moved.

### What failed

- **A second instance of order entry for plain limit orders**, with the other fields constant. It executed as many instructions (507 against 500 per event).
- **Marking refusals unlikely.** 1.5% fewer instructions and no measurable time.
- **Profile-guided optimization** of the six hot files, as an upper bound for such hints: 0 to 5%.
- **Non-temporal prefetches of the trace** were 3 to 5% slower than ordinary ones, and **prefetching small books** 12 to 14% slower than not.
- **Without the prefetch of the ids** the replay is 15% slower. Without that of the positions it is the same on the corpus. Batches of 16 actions are within the noise.
- A shortcut to the next best level of the same page could not be measured at that load, and was not kept.

The engine still executes about 9% more instructions per event than 0.5.0 (1,180 against 1,090). When another job shares the core, that decides, and the medians of the ratio were 0.90-0.92.
Release 0.5.0 also merges most of the corpus's buffered ids only for the final state hash, which is not timed.
