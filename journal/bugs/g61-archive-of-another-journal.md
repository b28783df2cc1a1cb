# G61: a journal opened an archive that another copy of it had rewritten

**Found by** an independent tester (a model), by restoring `journal/` and `used-ids/` from different backups on a devnet.

**How it showed.** An older journal ran on a newer archive, and rewrote its later batches. The newer journal then opened that archive, and `allOrders` listed
52,859 rows for 36,200 orders, without an error. A copy of a running gateway can give the same mix, since a batch can be replaced before its record.

**Cause.** The journal recorded only the number of batches. For the same reason, the search for archived orders after a gap believed the ids of later batches. That showed
no wrong answer on the devnet: the newest orders are never archived, so the page failed because of them.

**Fix.** Each batch has a random id, the journal keeps their sum, and the archive opens only with the same sum. A hash of the rows would accept an equal batch too, and costs a pass over them. The search reads the pages that count.

**Tests.** `tests/gateway/gateway_archive.test.js`, `RowArchiveTest.RefusesToOpenWithABatchThatWasReplaced` and `AnOrderOfALaterOrReplacedBatchIsNotArchived`.
