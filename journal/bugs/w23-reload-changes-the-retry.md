# W23: A retry after a reload bought twice

**Found by.** An independent tester (a model), in a browser.

**Symptom.** After a lost reply and a reload, the ticket filled in the mark as the limit price. The trader retyped the size, and got a second order.

**Cause.** A retry was recognized by its terms, and the reload had changed one.

**Fix.** The page stores every action before it leaves, follows it to its outcome, and never retries an order:
[the decision](../decisions/unresolved-actions.md).

**Test.** `tests/web/ticket.test.js`, in Chromium, "an order executes once through a reload, a retyped size and a reload while it is sent" and "another tab shows an unresolved order". It fails on release 0.5.0.
