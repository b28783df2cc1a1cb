# Remembering client order ids

An order that a restarted client signs again is a new envelope, so the chain's replay window does not catch it. The exchange
must remember ids, in bounded memory, at 400,000 orders/s. The options were weighed by reasoning, and only the last was built.

- **A high-water mark** is 8 bytes, but refuses every id that is out of order. The matching corpus draws its ids at random.
- **One global window** lets a busy account flush everyone else's ids.
- **The last N ids per account** covers only N / rate seconds, which is least for the market makers that resend most.
- **Runs of consecutive ids per account**, forgetting the least recently extended half at 2,048 runs. A client that counts up
  costs 24 bytes and is remembered for ever. A random one costs up to 48 KiB and keeps its last 1,024. It can forget, but it
  never refuses a fresh id.

The cost falls on random ids: the search through cold runs was the top symbol when replaying the corpus, at 14.5% of samples,
and 3.5% once the runs were prefetched (`exchange-speed.md`). Gaps also make runs, and a refused order leaves one, because a
refusal must change nothing.

## The runs in chunks

[X55](../bugs/x55-client-order-ids-stall-a-block.md) moved the runs to a B-tree, and `tuvalo replay` of the corpus, whose ids are random, fell to half of release 0.5.0's speed. A node holds six runs, so
50 ids take three dependent cache misses and many splits. Medians of 9 to 15 alternating runs on a loaded Zen 5, as a ratio to 0.5.0's 5.6-7.1M events/s. The state hash is the same in each row.

| Structure | `normal` | `flash-crash` |
|---|---|---|
| B-tree | 0.52-0.56 | 0.50-0.52 |
| Vectors of up to 24 runs, searched by counting, and prefetched | 0.78 | 0.77 |
| Chunks of 16 with sentinels, so that no loop's length varies | 0.84 | 0.80 |
| The same, without prefetching small books | 0.89 | 0.82 |
| **The same on [huge pages](huge-pages.md)** | 0.93-0.94 | 0.86-0.97 |
| Instead of chunks: a buffer of 64 isolated ids behind a Bloom filter, before the B-tree, without huge pages | 0.89 | 0.87; not kept |
| Counting the 16 runs instead of a binary search | 0.88 | 0.82; not kept |

Release 0.5.0 buffered ids behind a Bloom filter and merged them into one vector, which is what stalled a block. A chunk takes 512 bytes, also for an account with two runs.
About half of the remaining difference is the margin record of [X60](../bugs/x60-funding-counts-bid-without-margin.md).
With pegs and the larger `PlaceOrder`, the ratios became 0.87 and 0.83.

## A permutation in each chunk

On an Intel Xeon the chunks cost a fifth of the corpus's time: eight cache lines to prefetch, and half of them to move at an insert. Now a run keeps its slot, and 64 bits in the chunk's header order the slots. The runs'
last ids fill two lines, and a bit for each slot says whether the run has a single id. So a scattered id reads two lines and writes a third. That gained 1 to 9% ([figures](exchange-speed.md#fifth-pass-toward-the-speed-of-release-050)).
Counting the 16 last ids now beats a binary search, which would need the permutation at each step.

A buffer behind a Bloom filter was not tried again. It helps only until an account's first merge, which the corpus's 48 ids per account rarely reach.
