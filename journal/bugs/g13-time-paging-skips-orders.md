# G13: Paging `allOrders` by time skipped orders

**Found by.** An independent tester (a model).

**Symptom.** Up to 22 of another client's 50 were missing.

**Cause.** Own orders had the host's time and others the block's, so times fell as ids rose.

**Fix.** An order's creation time is never below that of the order before it.

**Test.** `OrderStoreTest.CreationTimesRiseWithIds`, which fails with the fix taken out. The tester's script passes.

**Cost.** Another client's order can be dated later than its block.
