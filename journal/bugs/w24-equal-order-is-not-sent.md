# W24: A deliberate equal order was not sent

**Found by.** An independent tester (a model), in a browser.

**Symptom.** After a lost reply, a fill and a close, an equal order showed a green "Filled", and nothing was sent.

**Cause.** It was recognized as a retry by its terms.

**Fix.** The page stores every action before it leaves, follows it to its outcome, and never retries an order:
[the decision](../decisions/unresolved-actions.md).

**Test.** `tests/web/ticket.test.js`, in Chromium, "after a lost reply, a fill and a close, an equal order is a new order". It fails on release 0.5.0.
