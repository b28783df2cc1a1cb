# W3: An unresolved id swallowed a later order

**Found by.** An independent tester (a model).

**Symptom.** A stop that was cancelled and set again "had arrived", and the position had none.

**Cause.** The id was never cleared.

**Fix.** If the earlier order has ended unfilled, the ticket sends a new one. The id also ends with its notice.

**Test.** `tests/web/ticket.test.js`, in Chromium, "a stop whose reply was lost can be cancelled and set again". It fails on
release 0.4.0 and passes with the fix.

**Cost.** None.

**Later.** [The page no longer retries](../decisions/unresolved-actions.md), which replaces this fix.
