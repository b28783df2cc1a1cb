# G31: An order that was modified and ended in a long outage had a wrong status

**Found by.** An independent tester (a model).

**Symptom.** An order that was reduced and then filled was `CANCELED`. One that was raised, filled in part and cancelled was
`FILLED`.

**Cause.** The statement has fills but no modifies or cancels, and the fix of K2 compared them with the terms from before the
outage.

**Fix.** Such an order keeps the status `UNKNOWN`, with its true fills and a null price and size, and a query gets -1007 with
that row in `data`. The fills decide the status only of an order that cannot rest. Events after the gap give the size, and a
maker fill the price. Reporting `FILLED` when the fills equal the old size was considered. It is still a guess: an order raised
from 0.05 to 0.1, half filled and cancelled has the same statement.

**Tests.** `OutageTest`, the first three, and `tests/gateway/gateway_outage.test.js`, "a query of a resting order that was cancelled in
the outage gives its fills, and no status".

**Cost.** A resting order that simply filled in the outage has no status either, until version 3
([K3](k3-gateway-unknown-orders.md)).

**Lists.** A later tester found that ccxt's `fetchClosedOrders` silently omitted such an order. A page that has one with fills
gets -1007 until `acknowledgeOutage`. The test "a recovered trade of another client has its order" checks that.

**Without the fix.** With the status guessed from the old size, `OutageTest.FillsDoNotShowHowARestingOrderEnded` and the query's test
fail. Without the gate on lists, the last test fails.
