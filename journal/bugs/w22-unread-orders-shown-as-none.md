# W22: The page said "No open orders" although it had not read them

**Found by.** An independent tester (a model).

**Cause.** Both lists of orders started empty, and a gateway that restarts in a halt refuses reads.

**Fix.** A list that was never read says so.

**Test.** `tests/web/ticket.test.js`, "orders that the page could not read are not shown as none".

**Cost.** None.

**Without the fix.** The test fails if the open orders count as read from the start. With the fix, the tester's script reports no such text.
