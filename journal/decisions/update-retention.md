# Account updates for hours

**Problem.** Validators kept 8,192 blocks of updates, about 7 minutes. A gateway that was away for longer could not learn why a resting order had ended ([K3](../bugs/k3-gateway-unknown-orders.md)).

## The budget

Release 0.5.0 on a shared 32-core virtual machine, one validator, 10,000 traders, proof profile `none`, 10 s each, one run:

| Offered | Finalized | Growth of `results/updates` |
|---|---|---|
| Nothing | 201 blocks | 6.9 MB, or 34.5 kB per block |
| 60,000 orders/s | 600,000 | 63.5 MB |
| 150,000 orders/s | 984,477 | 94.8 MB, or 96 bytes per order |

I had guessed 320 bytes per order from the comment on the padding unit, and chosen 256 GiB. With the measurement, 128 GiB gives 55, 6 and 2.6 hours. An age in blocks cannot be right for both ends, a factor of 20 apart.
`update_retention_blocks` stays as an optional limit: configurations name it, and an operator may not want private data on a disk for days.

## Backfill without a fixed window

With a window, the heights to backfill followed from the tip. With a budget they do not: a validator would fetch the file that it had just pruned, for ever. So the pruned height is durable and never decreases.
A new disk starts at height 1 and fetches downwards until its budget is full, or every member denies the rest. That rest does not count as missing, or every validator would report all the heights that were pruned before it joined.

## Lookups

Links lead backwards from the latest update, and pages go forwards. The search alternated between following links and scanning heights, and forgot both after each page. With N updates over H heights
that costs min(N²/32, 2H) reads in all, by arithmetic: 576,000 for 4 hours, at 0.05 to 0.9 ms each. A single page could outlast every client's timeout, and the client's retry started again.

| Option | Verdict |
|---|---|
| An index by account in RocksDB | A write per account and block on the storing path, outside the simulator, and it would need encryption and padding |
| A sealed summary of accounts per file | No cost per block, but heights arrive in any order, and it must survive a crash and be padded. A lookup still reads up to 1,000 summaries |
| Forward links | They change records that are already sealed |
| **Cache the links that a search has followed** | Chosen. 2N reads, whatever H is, and the client has to download those N anyway. No new format |

Only the last was built. A search answers after 0.5 s with what it has, and follows the rest of the links in the background, so a client that rotates between validators finds them ready.
The scan now skips heights that are not stored, since the next update's link shows whether they mattered. A request for pruned updates so fails at the first stored one, and updates below a hole are served.

The cache keeps the lowest 65,536 links of an account. An account with more is walked again for each such part, but it is dense enough for the scan.

## Clients

Validators now prune at different heights. The TypeScript SDK closed once a quorum lacked an update, without asking the rest. The C++ SDK searched only one validator for the oldest update that is left.
Both now ask all. Both also gave up while the only holder said `over_quota`. They now wait for it, but for 5 minutes at most, because a faulty validator can say that for ever.

## Details as of release 0.6.0

A start reads no update, and memory holds one size per file. Each update links to the account's previous one, so a client that missed N updates costs about 2N reads,
however old they are. The validator caches those links for 256 accounts. If the first page takes over 0.5 s, it answers `over_quota` and goes on searching.
