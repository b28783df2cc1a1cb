# X69: the expiry of cancelled orders had no bound

**Found by** an independent tester (a model), by reading the loop.

**How it showed.** Eight accounts placed 1,048,000 orders with one expiry, and cancelled them all shortly before it. The block of the expiry took 294 ms of processor time, against 4 ms for its neighbors.

**Cause.** A bulk cancel marks a list in constant time, so its orders' expiries stay in the queue. The loop skipped them without counting, because a snapshot omitted them,
and a node that had restored one would have counted differently.

**Fix.** A snapshot keeps the expiry of a marked resting order, and the loop counts it. A marked trigger order leaves the queue when it is marked. The same block now takes 4.7 ms.
Other orders may be cancelled some blocks after their expiry, but cannot fill or fire meanwhile.

**Test.** `OrderExpiry.OrdersThatAwaitRemovalCountTowardTheBudget`, which also compares a restored state.
