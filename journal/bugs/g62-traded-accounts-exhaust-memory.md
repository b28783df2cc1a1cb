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

**What is left.** An account with an archive still costs 300 to 400 KB, and the total was still rising at 250 orders each, so 5,000 accounts with longer histories probably exceed 2 GB. The cause
of that rise was not found: a heap profile did not finish. The readers of the small table files are the first suspect. The summaries of pages grow by about 5 bytes an order.
One background thread writes all archives, and rows stay in memory while it lags.

**Tests.** `DatabaseTest.*`, and the hosted account of `tests/gateway/gateway_archive.test.js`.
