# Result store: history without memory

Results are kept for ever, are written in order and also backfilled downwards after a snapshot, and must cost neither
memory nor start-up time. They must also run on the simulator's disk, with torn writes.

| Option | Why not |
|---|---|
| RocksDB | Its threads and files are outside the simulator's control, and compaction rewrites data that never changes |
| One log with an index in memory | Memory and start-up grow with history |
| One file per height | 1.7 million files a day and part |
| **One file per 4,096 heights, with the index at its start** | Chosen. The position of an index entry is arithmetic, and pruning is deleting a file |

I reasoned these through and built only the last.

An index entry can reach the disk before its record. Syncing the record first would double the syncs, so a small manifest
lists the durable heights as ranges and is replaced after one sync per part; entries outside it are ignored. Only the
replacement of an already durable height needs the two steps, and it waits in memory until the next sync. The same ranges
are what backfill needs, and a read that finds damage removes its height from them, so repair and backfill are one
mechanism.

Account updates are read one account at a time. Sealing each update alone would show its size on disk, and sealing the
whole height would decrypt megabytes for one read. They are a sealed directory and 32 KiB sealed chunks. One read with its
Merkle path takes 53 µs among 100 updates and 0.9 ms among 5,000 (`storage_bench`, shared Zen 5 virtual machine). It
grows with the count because it decrypts the directory and rebuilds the tree.
