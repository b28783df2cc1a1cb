# History segments and pruning

## Problem

Release 0.5.0 kept every result for ever: 6 TB a year idle and 11 TB at the customer's load. A replaced disk was unhealthy for 2 days, and a new observer needed 3 to 5.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a segment spans | Groups of 1,024 heights, cut early at 16 MiB by a rule over the headers | A fixed 2^k heights, as on paper: 1,024 blocks of 10,000 outputs are 1.6 GB in memory and in one HTTP reply. With the rule, names follow from heights, so a server needs no listing and no index |
| Certificates | One per height. Where a later block carries the quorum's, that one is used, and zlib removes the copy | One per segment, as on paper: a rebuilt observer could not serve `/v1/raw/results`, disclosures or withdrawal proofs, and blocks contain those signatures anyway |
| How an archive shows that it holds a segment | The validator reads it back and verifies every hash and signature: when it is new, for an early alert, and again just before deletion | A stated hash or height proves nothing. Random challenges need code on the server, which excludes object stores. Checking hashes only would accept a copy with broken signatures, from which no observer can rebuild |
| Upload to URLs | None. Observers pull, and files are copied | PUT needs credentials and a dialect per store |
| An observer's copy | Built on request from synced results | Stored files would nearly double its disk |
| The archiver's state | None. The store's first height is the only durable fact | A record of confirmations would age, and would be one more file to be damaged |
| A new disk's health | It needs only heights above the newest archived group, and fetches its retention afterwards | Waiting for 14 days of history takes about an hour at 128 MiB/s |
| A new observer | Follows from a validator's accumulator at the last snapshot height, and appends from height 1 with a second accumulator. The indexes show the early heights only when they are complete | Filling downwards would need each segment's peaks, which a validator that writes segments lacks |

## Size of an idle block

21 validators, 120 markets, 2,166 blocks.

| Form | Bytes |
|---|---|
| The result store | 9,690 |
| A segment without compression, with the quorum's certificates | 9,850 |
| A segment | 7,560: 5,120 of padding outputs, and 2,440 of the rest, of which about 2,000 are signatures that the block's hash covers |

The aim was much less than 9.8 KB, and this misses it. Dummy outputs cannot be told from real ones, so no archive may drop them. Only the protocol can shrink them, at a cost in
[privacy](output-padding.md): 8 outputs for a block without orders would give 3.7 KB. Aggregated signatures would save 2 KB more. An archive of an idle year takes 4.8 TB.

## Measurements

Four validators and two observers on three cores of a shared 32-core host with a load average of 50 to 120, so wall times are upper bounds. Blocks of 10 ms, 500 orders/s, proof profile `none`, and a retention of
2,048 blocks. Release 0.5.0 wrote the first 4,189 blocks. Each figure is one run.

| | At 27,000 blocks | At 90,000 |
|---|---|---|
| A validator with an empty disk is healthy | 2.9 s | 3.8 s |
| It holds its whole retention | 3.8 s | 7.2 s |
| A new observer is healthy at the head | 0.5 s | 0.6 s |
| It holds all history | 16 s, 9 s of CPU | 62 s, 32 s of CPU |
| `tuvalo archive verify` | 1.5 s of CPU, 69 MB | 5.5 s of CPU, 78 MB |

Over 15 minutes and 85,000 blocks, a validator's results stayed between 15 and 41 MB, its data directory between 140 and 303 MB and its memory between 50 and 97 MB, while the archive grew to 495 MB.

For a year of 630 million blocks this extrapolates to 58 hours of CPU for an observer's rebuild and 10 for a verification, and more with 21 validators' signatures. The head and a new disk depend on age only through 8,760 epoch proofs, about 9 s.
The default retention is 420 GB at the customer's load, or 630 GB with the caps of bodies and updates. No chain of 2 million blocks was measured.

## Mistakes

- Status 410 in place of 404 broke the gateway's binary search for funding rates, which took an error for a failed node. A search of every reader of old heights found that, and that `bootstrap_url` would fetch pruned heights for ever. No test had failed.
- With one temporary name per segment, a slow writer could alter a file that another had renamed, verified and relied on. Names are random.
- Uploads out of order would let a new disk call itself healthy above a gap in its own archive. They stop at a gap.
- The backfill descends a whole gap before it looks again, so the updates above the archived height would have waited for 14 days of results. It now leaves an archived gap while a newer one is open.

## Open

- A lying archive can fetch a segment from a third party when asked, or delete it afterwards. Nothing short of repeated audits detects that.
- The simulator does not run the archiver. Power loss is tested at every sync on the memory file system, and kills on a devnet.
