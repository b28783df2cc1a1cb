# G21: A failed cancel of a stop had no `REJECTED` event

**Found by.** An independent tester (a model).

**Symptom.** A bot took the stop for cancelled.

**Cause.** An order that awaits its trigger got only `ALGO_UPDATE`.

**Fix.** A failed change always has an `ORDER_TRADE_UPDATE`.

**Test.** `OrderStoreTest.ReportsAFailedCancelOfAStop`, which fails with the fix taken out. The tester's script passes.

**Cost.** None.
