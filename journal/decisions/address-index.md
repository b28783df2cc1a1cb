# Finding a stealth address

The explorer could not find an address, because the observer indexed outputs by tag alone. The obvious fix is one more key per
output in the tag index. The guess was that storing order bodies, which runs in parallel, would hide its cost. It did not.

`observer_bench`, `follow_chain/6000`: 20,000 orders and 6,000 outputs per block over loopback, with no proofs. Clang -O1, on a
shared 32-core machine with a load average near 50, so the figures are noisy.

| Design | Thousand orders/s followed | Runs |
|---|---|---|
| No address keys | 306 to 561 | 12 |
| Keys in the tag index, written by the follower | 203 to 298 | 9 |
| The same, with each block's keys sorted | 213 to 354 | 9 |
| A database of their own, written by another thread | 506 to 594 | 3 |

The last two rows already have the smaller batch format, and only they compare directly: run back to back, they gave 322 to 339
and 506 to 594. The benchmark does not run the indexing thread, so the last row shows only that the follower no longer pays. The
work still takes processor time. If that thread falls behind, only a search is late, and its reply names the blocks covered.

One key per height and first address byte would cut the writes over twentyfold, but a search would then scan the whole chain,
and anyone can ask for a search. The chosen key starts with the epoch, so that compaction leaves ended epochs alone, and a search
costs one seek per epoch.
