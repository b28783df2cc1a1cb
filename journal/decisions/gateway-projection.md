# The gateway as a projection, in the simulator

**Problem.** `AccountService` read the system's clock, randomness and disk, so only devnet tests reached its recovery, a few cases each. `OrderStore` mixed the log of unresolved
actions with the orders, kept 100,000 rows of each list in memory and forgot the rest. The statement was two vectors in memory, fetched again at each start, and a million entries
outlasted the HTTP server's 30 s.

## Parts

| Part | Holds | Where |
|---|---|---|
| `ActionLog` | Signed actions without an outcome | Journal |
| `OrderStore` | The projection of the updates: open orders, and 512 to about 2,000 rows of each list | Journal |
| `RowArchive` | Rows that no update or statement can change any more | RocksDB, behind `Database` |
| `EntryFile` | The statement | One file of fixed slots |
| `Platform` | Clock, randomness, files, database and observer | The system's, or the simulator's |

The store's eviction and `UsedIdArchive` are gone. The store was not rewritten from nothing: journals of three releases must replay to the same order ids, so its records stay, and
so does their logic for outages. `AccountService` is still one class of callbacks, and not a function from events to commands.

## The archive

| Option | Against |
|---|---|
| A key for each row, in the order of ids | An income's id has its height, so a copy of the directory would show when the account traded |
| Immutable files, each with a Bloom filter of its names | Each new order probes every file, or the files need merging, which is RocksDB's job |
| **Encrypted pages of 256 rows, a summary of each in memory, and a keyed hash of each id that names its page** | The id ranges of pages overlap, since orders end in any order, so a query merges pages |

It is the database of release 0.5.0 with two more kinds of key, so that release's directories need no migration. A batch is durable before the journal's record removes its rows. If one of
its orders changed meanwhile, the batch is replaced. A list keeps 10 million rows, which bounds the disk and the summaries, and ids are kept for good. A request copies the store's rows and its
missing ranges in one task and reads the archive on another thread, so a recovery between the two cannot make an incomplete page look complete.

Two facts had silently relied on the 100,000 rows. The end of a gap in trade ids was found from the next trade in memory, and is now stored with the gap. And after a gap, every
used id without an order in memory counted as an unlisted order, so those ids are now looked up in the archive.

## The statement

An update passes each entry to a handler and keeps only the last of each epoch, with the positions that its checks need. Slots have a fixed size, so a page is one read, and a proof that
starts again overwrites the same slots. A request that waits 20 s gets the count so far, and the fetch continues.

## WebSockets

A fixed limit for each account cannot work: 5,000 accounts would get 2 sockets each. The HTTP server already evicts from the host that holds most, so a second such table, keyed by account,
shares the sockets. A socket of the WebSocket API starts without an account, and is the newest of those, so a flood evicts it last.

## The simulator

Each run has eight faults, with lists that archive after 12 rows in pages of 3. A bot's attempts differ in size, so the chain shows which attempt it accepted, and every
"had no effect" can be checked. It found no bug in 54 runs without gaps and 12 with them. To check the checker, bugs were put into the gateway:

| Inserted bug | Runs that failed |
|---|---|
| A page stops at the first full set of rows | 12 of 12 |
| A name is not looked up in the archive | 12 of 12 |
| A gap does not mark the open orders' fills as unknown | 4 of the 6 with gaps |
| An order is archived while its fills are unknown | 1 of the 6 with gaps |
| A query does not wait for orders whose records were lost | 0 of 12, since the bot has to ask within the few blocks in which such an order can still execute. A later scenario delays orders by 150 to 350 ms, restarts the gateway without their records and asks every 20 ms: 2 of 2. Its first form had one delay below 500 ms, at which orders no longer execute, and so sometimes had no late order |

The third and fourth survived at first, which showed that the test of gaps had no gap: it set a short retention, and validators prune by files of 4,096 heights. It now removes
their files, trades until the gateway has noticed, and asserts that requests arrived during a gap.

The HTTP server, the streams and the real observer are outside it: the statement comes from the checker's record.
