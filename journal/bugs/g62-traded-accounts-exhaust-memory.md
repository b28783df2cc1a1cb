# G62: 5,000 accounts that trade needed 8 GB and 35,000 file descriptors

**Found by** an independent tester (a model), with `tests/gateway/measure_accounts.js`. The earlier figure of 143 MB was for one order each.

**Cause.** Each account kept up to 2,048 rows of each list, at 0.85 KB for a filled order. Its RocksDB then held 7 file descriptors and preallocated 4 MB for its manifest.

**Fix.** The accounts divide 400,000 rows of each list among them, with at least 64 each. A hosted database opens a file only while it uses it, flushes after each batch and has universal compaction.

| Not built | Why |
|---|---|
| Closing the least recently used database | Each new order looks up its name there, so accounts that take turns would reopen one for each order, on the shared loop |
| One database for all accounts | An account's directory could no longer be copied, restored or deleted alone |

One validator, proof profile `none`, 3 cores of a busy machine, one run each:

| Code | Accounts | Filled orders each | Peak memory, MB | File descriptors | Threads | Disk, MB |
|---|---|---|---|---|---|---|
| Before | 100 | 0 | 39 | 91 | 46 | |
| Before | 100 | 2,000 | 208 | 94 | 46 | 59 |
| Before | 100 | 2,500 | 439 | 798 | 49 | 559 |
| After, with 100 rows each | 5,000 | 100 | 1,011 | 111 | 49 | 293 |
| The same | 5,000 | 200 | 1,463, and 1,536 after a restart | 114, and 484 under load | 49 | 453 |
| After, with 80 rows each, as now | 5,000 | 200 | 1,494 | 169 | 51 | 503 |
| The same | 5,000 | 250 | 1,891, and 1,976 after a restart | 161, and 526 under load | 49 | 613 |
| After, with 64 rows each | 250 | 2,000 | 219, and 122 after a restart | 94 | 49 | 355 |

The title's figures are extrapolated from the first three rows. In the last 250,000 orders of the first run with 5,000 accounts, 1,100 got errors whose codes were not recorded, at a load average of 80. The second had none.

## The memory still rose

The total was still rising at 250 orders each. The guess was the readers of the small table files, and it was wrong: they had 50 MB. jemalloc's heap profile of 1,757 MB showed that the archives lagged.

| Cause | MB | Fix |
|---|---|---|
| One thread at the lowest priority wrote all archives. Rows stayed in memory, and so did their copies in its queue | About 550, and 376 | Eight threads at normal priority. A hosted database writes no log, and waits for its flush |
| Nothing limited that lag | | Past 500,000 rows of a list in the process, an account that waits for its archive gets -1008 for actions that add risk |
| Hash tables kept the size of their largest burst | 226 | They shrink after an archival, or once they are empty |
| So did the journal's two write buffers | 100 | A write frees them |
| Each page had a summary in memory, about 5 bytes an order | 6, without a bound | `PageIndex`, a tree whose complete nodes are in the archive. At most 8 summaries of a list and level stay in memory |
| A start or a compaction reads a journal file whole, 16 at a time | Up to 1,024, computed | A hosted journal is compacted at 4 MiB instead of 64 |

The changes were measured only together. One flat list of merged summaries was not built: a query of an old order would read thousands of batches on the shared loop.

`VALIDATOR_COUNT=1 node tests/gateway/measure_accounts.js 5000 100 ORDER_COUNT...`, proof profile `none`, one run each. No order got an error.

| Code | Machine | Filled orders each | Peak memory, MB | Disk, MB | Processor time for those orders, s |
|---|---|---|---|---|---|
| Before | 2 cores of a busy machine | 250 | 1,816, and 1,971 after a restart | 619 | 54 |
| After | The same | 250 | 1,045 | 997 | 89 |
| After | 32 idle vCPUs (AMD EPYC) | 250 | 1,016 | 997 | 152 |
| | | 500 | 1,073 | 1,954 | 280 |
| | | 1,000 | 1,196 | 3,692 | 508 |
| | | 2,000 | 1,249 | 7,071 | 1,024 |
| | | 2,500 | 1,277, and 1,043 after a restart of 22 s | 8,809 | 1,242 |

The earlier code used less processor time and disk because it had not yet archived most rows. What remains is 90 KB for each account's RocksDB, its table readers (at most 32), a shared cache of 128 MiB and the rows.
Open orders, and ended ones whose fills an outage has left unknown, stay in memory without a limit for the process.

**Tests.** `DatabaseTest.*`, `PageIndexTest.*`, `OrderStoreTest.ABurstLeavesNoLargeTables`, the simulator's `RowsInMemoryStayBoundedWhileTheArchiveLags`, and the hosted account of `tests/gateway/gateway_archive.test.js`.
