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

## Details as of release 0.6.0

A stealth output takes 160 bytes on a validator. A height's account updates are a sealed directory and sealed chunks of
32 KiB, so reading one account decrypts the directory and usually one chunk. A block with any update takes at least one
whole chunk, because updates and snapshots are padded.

| File | Noticed when it is lost, truncated or replaced | Then |
|---|---|---|
| `results/`, the file being written | At the next block | The stated range shrinks, `/v1/health` answers 503, and the heights are fetched from peers |
| `results/`, older files | Within one pass | The same. Updates under another storage key stop the node |
| `safety`, `signed-results`, `fetched-blocks` | At the next write | It is created again with the current record |
| `bodies/`, the segment being written | At the next sync | A new segment starts, and blocks that are not yet stored write their batches again |
| `bodies/`, older segments | On a validator, at a read. On an observer, within a pass | A validator states no range of bodies, and answers 404 or 503. An observer fetches them |
| `results/manifest`, `snapshots/`, `snapshot-hashes`, `snapshot-votes` | Not noticed | The next sync or snapshot replaces them |
| `deposits`, `secrets/`, `leaves/`, `retained-keys` | At the next start, or for `leaves/` at a read | The node runs from memory, and the table above applies |

A failed sync is never retried, because the kernel may have dropped the pages. After you free the disk, start the node
again: everything that it had confirmed was synced before. At that start it writes the safety file again, and any segment of the batch log
whose sync had failed.
