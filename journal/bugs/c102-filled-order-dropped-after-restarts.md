# C102: a filled order was dropped after a second restart

**Found by** an independent tester (a model).

**How it showed.** A C++ bot resumed after its order's update had been pruned, stored a later update's height, and crashed. Its next run reported the filled order as dropped.

**Cause.** The client delivered the updates after the gap before it ended the orders that the gap may hold. A stored height then claimed that those orders had no outcome up to it.

**Fix.** Directly after `on_updates_missed`, each expired order that the gap may hold ends as unknown, unless a fetched update has its outcome. The TypeScript SDK closes at such a gap, and resumes no orders.

**Test.** `PrunedUpdatesTest.AnOrderOfTheMissedUpdatesEndsBeforeALaterUpdateIsDelivered`.
