# W7: The ticket and recent orders were stale or unclear

**Found by.** An independent tester (a model).

**Symptom.** The message never changed, a stop looked plain, an unknown order showed 0 filled, a slow reply cleared later
edits, and two texts misled.

**Cause.** Each was a missing case.

**Fix.** The message follows its order, the table has the type and trigger, unknown sizes say so, a reply clears only an
unedited form, and the texts are corrected.

**Test.** `tests/web/ticket.test.js`, in Chromium, "the ticket follows its order". It fails on release 0.4.0 and passes with
the fix.

**Cost.** None.
