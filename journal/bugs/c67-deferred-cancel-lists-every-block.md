# C67: a large bulk cancel made every block list the remaining orders

**Found by** an independent tester (a model), with `execution_bench --benchmark_filter=list_resting`.

**Symptom.** With a million resting orders, the makers cancel one of their two markets. Each of the next 60 blocks then took longer than the block interval, and validators held 19 such blocks' pages.

**Cause.** A bulk cancel past the block's budget emits its events later, so a page could not be built from events. It was complete instead, in every block until the last event.

**Fix.** A cancelled list stores its height, and a partial page names the ids of the lists cancelled since the account's previous update. So each order is named once more in its life. The height is in
the snapshot, because a cancel need not update its account, and a restarted validator must compute the same page.

| Accounts | Mean of 54 blocks, before | After | Worst block, before | After |
|---|---|---|---|---|
| 8 | 96 ms | 9.1 ms | 131 ms | 139 ms |
| 100 | 66 ms | 9.2 ms | 88 ms | 129 ms |
| 1,000 | 30 ms | 7.7 ms | 57 ms | 75 ms |

One run each, in one thread's processor time on a loaded host. Pages fell from 13-25 MB to 1.5 MB per block. The worst block is the cancel's own, which names 500,000 ids, and it did not improve. A page that named a
market instead of ids would remove it too, but changes the wire format and gives the client a trading rule.

**Test.** `ListPagesTest.OnlyTheFirstPageOfADeferredBulkCancelGrowsWithItsOrders` failed before. It replaces `StateViewsTest.APageIsCompleteWhileCancelledOrdersAwaitTheirEvents`, and checks the same promise: no read lists a cancelled order.
