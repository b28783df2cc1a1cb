# G65: an evicted order "did not exist"

**Found by** an independent tester (a model), by reading the code.

**How it showed.** A query by `orderId` of an order that the archive had removed got -2013, which tells a bot that it never executed. By name it got -1007.

**Cause.** The lookup by id ignored the ranges of evicted rows, of the archive and of release 0.5.0.

**Fix.** An unknown id within such a range gets -1007.

**Test.** `GatewayScenario.RowsThatTheArchiveRemovedAreNotReportedAsAbsent` in the simulator.
