# G32: A recovered trade of another client had no order

**Found by.** An independent tester (a model).

**Symptom.** Its `orderId` answered -2013, and `allOrders` omitted the order without an error.

**Cause.** Only an acceptance or a snapshot added an order, and an order that began and ended in a gap has neither.

**Fix.** Its first trade adds it, with null for the terms that fills do not show. Of an order without fills, the chain shows
only the used id. A query of that gets -1007, and so does a page of `allOrders` that could hold it, until `acknowledgeOutage`.

**Tests.** `OutageTest.EveryTradeOfAnOrderThatBeganInAGapHasThatOrder` and
`AnOrderOfAGapWithoutFillsIsMissingUntilAcknowledged`, and `tests/gateway/gateway_outage.test.js`, "a recovered trade of another
client has its order".

**Cost.** The checkpoint holds the chain's id runs of the last load. Such an order gets its `orderId` when it is recovered, so
later than orders that followed it.

**Without the fix.** If a trade adds no order, the first unit test and the process test fail. Without the gate on `allOrders`, no process
test failed. The first test of that file now asks for such a page, and fails without the gate.
