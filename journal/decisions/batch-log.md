# Batch log: a short sync before each vote

A voter must hold a block's batches on disk. At 400,000 orders/s that is 180 MB/s in 10,000 records a second, with a sync
20 times a second on the path to finality. One 4 KiB sync into a pre-written file takes about 0.25 ms, which is the floor.

## Options

A standalone probe appended 500 records per 50 ms, paced, and timed each `fdatasync` from the scheduled arrival of the
last records, so a write that blocks counts too. Shared 32-core Zen 5 virtual machine, ext4 on a virtio disk, 30 syncs a
run, three alternating rounds. The table has the median of each round in ms, and the writer's CPU at 180 MB/s.

| Option | 180 MB/s | 9 MB/s | CPU |
|---|---|---|---|
| Append | 7.65, 7.03, 7.78 | 1.48, 1.26, 1.24 | 23-24% |
| `fallocate` first | 7.48, 7.44, 7.47 | 1.56, 1.36, 1.15 | 20-21% |
| Overwrite a recycled file | 3.38, 3.15, 3.10 | 0.91, 0.90, 0.66 | 9% |
| **Append, write-back every 256 KiB** | 0.87, 0.94, 0.94 | 0.98, 0.99, 0.96 | 25-27% |
| `fallocate`, write-back | 0.93, 0.94, 1.02 | 1.02, 1.09, 1.15 | 23-25% |
| Recycled, write-back | 0.66, 0.63, 0.71 | 0.74, 0.78, 1.00 | 10-13% |
| Append, `O_DIRECT` in 256 KiB writes | 0.76, 0.73, 0.79 | 0.81, 0.91, 0.94 | 9-10% |
| Recycled, `O_DIRECT` | 0.62, 0.59, 0.52 | 0.67, 0.73, 0.96 | 7-8% |

Early write-back (`sync_file_range`) alone gains 6.5 ms. `fallocate` gains nothing. On top of write-back, recycling gains
0.25 ms and `O_DIRECT` 0.15 ms, and each saves about 15% of a core.

I expected recycling to matter more beside other writers, since an append needs a journal commit that they share. It did
not. With another thread creating and syncing 4 MB files, the medians were 1.02, 0.77 and 0.83 ms for appends against
0.74, 0.62 and 0.69 recycled, and the 90th percentiles 1.3-1.7 against 0.9-2.8.

## Choice

Plain appends with early write-back. The rest is a quarter of a millisecond in a 50 ms block, and has costs that the probe
does not show. The recycled file was in the page cache; a segment from the far end of a 64 GiB log may not be, and a
write to part of an uncached page must read it first. `O_DIRECT` needs a buffer that readers must also search, and makes
every peer and observer that fetches a recent block read the disk. I measured neither cost. If the log thread's CPU
becomes the limit, `O_DIRECT` is the next step.

The finished log (`storage_bench`, 200 syncs, machine load about 15) has a median of 1.0 ms and a 99th percentile of
4.1 ms at 180 MB/s, on a third of a core. At 9 MB/s: 1.0 and 3.4 ms.

## Larger writes

With one `pwrite` per batch, the log thread took 1.0-2.2 µs per order, mostly to allocate and clear single pages. A second probe
wrote 3.4 MB and synced, 120 times, on a busy machine with Linux 7.3. Thread CPU in µs per 448 bytes, two rounds:

| Option | Writes of 13 KB | Writes of 256 KiB |
|---|---|---|
| Append with write-back | 0.79, 0.72 | 1.60, **0.23** |
| The same, dropping pages 64 MiB behind from the cache | 0.57, 0.67 | 0.19, 0.25 |
| The same, dropping them at once | 0.72, 0.71 | 0.22, 0.24 |
| `O_DIRECT` | | 0.15, 0.12 |

I expected the cost to be that of fresh pages, and dropping old ones to cure it. It is the size of the write. The 1.60 did not
repeat, and may be the virtual machine's first touch of that memory. The batches that the log thread receives together now share a write of
up to about 256 KiB, and so do those of a block that an observer stores. At 70,000 orders/s the thread went from 1.04 to 0.74 µs
per order. A buffer that outlives the call would make every write that large, but reads would have to search it. `O_DIRECT`
would gain 0.1 µs more, at the costs named above.

## Recovery without a scan of history

Batches arrive in any order and some are never finalized, so "scan from the oldest unfinalized record" is unbounded: one
dead lane would hold that point for ever. Each segment instead starts with the locations of all pending records. A
restart reads the last segment and those records. The dead lane then costs 16 bytes per record and segment, and keeps only
its own segments from pruning. I considered copying such records forward, and rejected it because a location that the
ledger has already been given must not change.

Every start opens a new segment. Appending after a torn tail could otherwise bring back an old record that lay beyond the
tear.

The first version pruned down to the cap exactly. A test of the ledger showed the log above its cap between two calls, so
it now leaves room for twice the last interval's appends.

## Details as of release 0.6.0

Segments of 64 MiB, or an eighth of the cap if that is less. Each record has a checksum for its header and one for its
payload, both seeded with its position. Batches that arrive together share a write. Write-back starts every 256 KiB, so the sync before a vote waits only for the
last few records.

A batch's entries and its witnesses are separate records. A validator logs only the witnesses that it
is sent or needs for a vote. A stored block names those records, so that the HTTP API can
serve them until they are pruned. A replay does not read them.

A record is *pending* until a finalized block at or after it is durable in the results. Pending batches and witnesses can be read
by digest. Each segment starts with the list of pending records, so a restart reads one segment and those records, however long the log is. A damaged payload
loses one record, and a damaged header the rest of its segment.
