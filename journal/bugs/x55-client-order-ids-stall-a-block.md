# X55: recommended client order ids stall a block

**Found by** an independent tester (a model), on release 0.5.0. A second reader (a model) reproduced it on protocol version 4.

**How it showed.** 50 makers take their ids in turn from one ascending counter. After about 416,000 orders, one block took 1.5 s. Timestamps as ids made execution 2 to 14 times slower.

**Cause.** Three costs grew with an account's runs of ids, and no budget covered them. Every 64th order visited all runs, and merged a buffer into them. The search for
interleaved counters examined each run in eight overlapping windows. Accounts with one pattern all reached that search in the same block.

**Fix.**

- An order only inserts its id. The highest run is inline, and the others are in a B-tree, which replaces the buffer and its Bloom filter.
- A compaction is due when the runs have doubled or passed a limit, and it leaves an eighth of that limit free. So its cost per id is constant.
- Due accounts wait in a queue, which the end of a block serves within a budget. Each order adds to the budget what the patterns below cost at most.
- The search samples windows, bisects only where two samples differ, and stops after 2^20 divisions. Ids that it has not reached have their gaps closed, which is safe.

Replay of 600,000 orders of 50 accounts, one run each, on one core of a loaded 32-vCPU EPYC machine:

| Ids | Before: per order; longest block | After |
|---|---|---|
| A counter for each account | 69 ns; 4.3 ms | 55 ns; 0.2 ms |
| One counter, in fixed turns | 2,680 ns; 1,219 ms | 240 ns; 5.7 ms |
| One counter, in random turns | 2,623 ns; 67 ms | 244 ns; 2.2 ms |
| Timestamps in microseconds | 2,519 ns; 181 ms | 297 ns; 2.8 ms |
| A counter that skips a fifth of its ids | 396 ns; 2.9 ms | 113 ns; 0.3 ms |
| Random | 2,457 ns; 14 ms | 857 ns; 2.6 ms |

**Why the search stays.** Without it [X28](x28-interleaved-counters-refused.md) and [X36](x36-evenly-spaced-counters.md) return for programs that follow the docs. The best
replacement that was found keeps the highest closed id of each residue, for a fixed set of moduli. It needs no search, but 3 KB per account for steps up to 32. It also fails for an account with two ranges of ids.
It was not built.

**Tests.** `IdWork.IsBoundedInEachBlockAndConstantPerOrder` counts the work of nine patterns, with all accounts due in one block, and checks that no new id is refused.
`InterleavedCountersWithRefusedIdsKeepTheirIds` passed on 150 seeds.

**Cost.** A run takes 40 bytes instead of 32, and an account can have twice as many before they are compacted.
