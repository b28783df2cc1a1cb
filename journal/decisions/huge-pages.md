# Huge pages for the state only

## Problem

Applying an order is mostly cache misses, and in a virtual machine each miss of the TLB walks two page tables. `MALLOC_CONF=thp:always` had twice shown 10 to 26% on apply, and had twice been left to the operator
([execution-steps.md](execution-steps.md)), because of its memory and one slow block.

## Options

| Option | Verdict |
|---|---|
| The whole process | A fault of a huge page zeroes 2 MiB and can wait for compaction. On the ingress threads that would be in a pre-confirmation's tail. Four runs on a loaded machine could not show whether it is |
| A huge-page allocator for the pools of orders and accounts | It misses the positions, id runs and B-trees, which use the default allocator |
| **A jemalloc arena for the `execution` and `replica` threads, whose extents ask for huge pages** | Chosen. A slow fault delays a result, and no promise |

It needs the kernel's transparent huge pages set to `madvise` or `always`, and is harmless without them.

## Gain

Measured with `thp:always`, side by side on one core of a loaded Zen 5, except the last row.

| | Small pages | Huge pages |
|---|---|---|
| `execution_bench`, 7,500 orders: apply with effects and heartbeats, ms | 7.06 | 6.14 |
| The replica's apply, ms | 3.42 | 2.79 |
| A taker behind 4 million cancelled orders of 40 accounts; of 40,000, ms | 148; 194 | 87; 156 |
| `tuvalo replay` of the corpus, with the arena: page faults; speed | 11,030 | 1,810; 4% faster |

In a running validator, `apply_action` fell from 0.32 to 0.18 µs per order, with the new prefetches. The two threads had about six faults in 6 s, as the state grew and a snapshot was encoded, and **each took 12 ms**,
presumably because the hypervisor had to map that memory first. That took back most of the gain in so short a run, and it confirms that no thread on the promise path should use huge pages.
