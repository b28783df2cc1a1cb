# G26: A restart or an upgrade left fills unknown for good

Found by an independent tester (a model).

Cause: The recovery of K2 began only after a reload, so a later start, or an order that release 0.4.0 had estimated, answered -1007 for
good.
Fix: It also begins at each run's first synchronization. Test: `tests/gateway/gateway_outage.test.js`, "the statement gives the
true fills of the outage, after a restart too". It fails with the fix taken out. Cost: such a start waits up to 3 s for the
observer.
