# W1: The ticket executed a resent order twice

**Found by.** An independent tester (a model).

**Symptom.** It took a reload, a retyped size, or a reload while sending.

**Cause.** The id was kept in memory, by raw text, and only after the failure.

**Fix.** The id is in local storage before the request leaves, under normalized terms, and a notice follows the order.

**Test.** `tests/web/ticket.test.js`, in Chromium, "an order executes once through a reload". It fails on release 0.4.0 and
passes with the fix.

**Cost.** An unresolved order's terms are in the browser's storage until its notice ends.

**Later.** [The page no longer retries](../decisions/unresolved-actions.md), which replaces this fix.
