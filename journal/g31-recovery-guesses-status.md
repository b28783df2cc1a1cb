# G31: An order that was modified and ended in a long outage can have a wrong status (open)

Found by an independent tester (a model).

The statement has fills but no modifies or cancels, so the fix of K2 compares the true fills with the terms from before the
outage. The status, price and `origQty` can be wrong; `executedQty` and `cumQuote` are right. No fix was attempted, for lack
of time. Expected to fail: `OrderStoreTest.KnownIssueG31AnOrderModifiedInAGapHasAWrongStatus`.
