# K45: a halt never ends over a slow link

**Found by** an independent tester (a model), on real processes. A validator returned to a halted chain over links of 500 kB/s, or with 2% loss, and the halt never ended.

**Cause.** A request for batches timed out after 150 to 300 ms and was repeated. Each repeat queued another reply of 2 MiB, so the replies that were needed next waited behind ever more copies.
The fetch also began afresh every 2 s, and with each new proposer.

**Fix.** See [the rules for transfers](../decisions/slow-transfers.md). A request stays pending while its reply may be queued, also when its item is removed and added again. The server does not send a large reply twice within 1 s,
which covers the time until the requester notices the queue. Witnesses use the same code.
Polls for a peer's status, a block or a fork check had the same mistake, and took a third of a link of 350 kB/s. The transport drops one while the reply to the same poll may be queued.

**Tests.** `SlowPathTest.AHaltEndsOnceTheMissingBatchesHaveCrossedTheLink`, `RequestSchedulerTest`, `DigestRequestsTest` and `ServeQuotaTest`.

**Cost.** A large reply that a reconnection has lost comes from the same peer up to 1 s later. Other peers are asked as before.
