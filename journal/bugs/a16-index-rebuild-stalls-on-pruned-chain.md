# A16: an observer that is the only archive never rebuilds its index

**Found by** an independent tester (a model), on real processes. After `index/` was deleted on a pruned chain, the observer stayed at height 0.

**Cause.** The follower read its own results after an empty reply, but not after status 410.

**Fix.** It reads them after either. They are verified like an upstream's.

**Test.** `FollowerTest.RebuildsItsIndexFromItsOwnResultsOnceTheUpstreamsHavePrunedThem`.

**Cost.** None.
