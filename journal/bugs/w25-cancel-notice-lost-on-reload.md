# W25: A cancel lost its notice on a reload

**Found by.** An independent tester (a model), in a browser.

**Symptom.** A cancel was sent in a halt. After a reload it failed without a notice, and the order stayed open.

**Cause.** Only orders were stored. Cancels were followed in memory, and changes of leverage not at all.

**Fix.** The page stores every action before it leaves, follows it to its outcome, and never retries an order:
[the decision](../decisions/unresolved-actions.md).

**Test.** `tests/web/ticket.test.js`, in Chromium, "a cancel that is lost in a halt keeps its notice through a reload" and "a change of leverage whose reply is lost". It fails on release 0.5.0.
