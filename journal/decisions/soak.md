# What grows in a long run

## Problem

In 13 minutes at 4,000 orders/s a validator's memory rose from 70 to 85 MB and its descriptors from 71 to 77.

## Causes

Four validators and an observer, 1,000 traders, 120 markets, 4,000 orders/s, proof `none`, with jemalloc's heap profile.
A validator's live heap rose from 71.2 to 89.7 MB between minutes 1 and 34. Both copies of the state count.

| Grew | By | Kind | Bound |
|---|---|---|---|
| Positions | 11.7 MB | The workload's live state: its fills keep opening positions, and the snapshot grew with them, to 3.9 MB | Traders times markets; hours away here |
| Liquidation review index, holders, order pool | 3.4 MB | The same | The same |
| Evidence window | 1.85 MB | 20 bytes a block and copy | 2.9 MB, at 72,000 blocks (one hour) |
| Everything else | Within the noise of sampling, about 1.5 MB | | |
| Descriptors | 3 per 4,096 blocks | Needless: the scrubber reads all history, and each part cached 256 open files | It was 768 more, after 15 hours. Fixed |
| Observer's memory | 2 MB a minute | The tag index's write buffer. It was flushed at minutes 17 and 34 | 32 MiB, twice that during a flush |
| Observer's descriptors | One per table file of the tag index | RocksDB | 512 |

I first suspected flat positions that were never freed. They are reclaimed whenever an account's vector is full.

The cache of open files is now emptied at every sync, once a second. A smaller cache would have slowed an observer's lookups,
which touch many files at once; reopening a few files a second costs microseconds.

Recent results (256 blocks), the batch pool (20 blocks) and the replay window (40 blocks) are full within 13 s. Stored account
updates are full after 10 minutes, and then vary by one file.

## The snapshot's size

An idle chain's snapshot was 46,909 bytes at heights 200 and 800 with `evidence_window_blocks` of 100, and 48,939 and 60,939 with
the default: exactly 20 bytes a block. That is all of the 0.09 against 0.67 MB seen at heights 3,400 and 32,000
([catch-up.md](catch-up.md)). The hashes show that the block in a broken promise's evidence was final. An accumulator would
replace them, at the price of a proof in the evidence and a new state encoding. 1.44 MB is not worth that.

## Afterwards

With 200 traders and 20 markets the live state is full within minutes. In 30 minutes at 4,000 orders/s, a validator's highest
resident memory per five minutes went from 76.4 to 80.0 MiB, of which the evidence window explains 1.2. It had 72 to 82
descriptors in every interval. It wrote 3,939 MiB of bodies under a cap of 128 MiB, and held at most 122.
