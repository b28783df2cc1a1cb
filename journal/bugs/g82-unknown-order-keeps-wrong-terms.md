# G82: a filled sell was reported as a filled buy

**Found by** an independent tester (a model). An order got -1007 at the revocation of its key, and its client order id then filled at another gateway, with other terms.

**Cause.** An order without an outcome was reopened with its own terms.

**Fix.** An acceptance always gives the terms. A snapshot gives them if they conflict, since it lacks a fired trigger. A recovered fill in another market or on the other side makes them unknown.

**Test.** `OrderIdentityTest.AnAcceptedOrderReplacesTheTermsOfOneWithoutAnOutcome` and `ARecoveredFillOnTheOtherSideIsOfAnotherOrder`.

**Cost.** None.

**Remainder.** If both orders have one market and side, and the accepted one began and ended in a gap, nothing tells them apart. The fills are true, and the type is the gateway's own order's.
