# W5: A partial close looked unfilled, and its retry went short

**Found by.** An independent tester (a model).

**Symptom.** 0.04 of 0.1 had filled.

**Cause.** The message had only the status, and every reply reset reduce-only.

**Fix.** The message has the filled size, and an unfinished close keeps its fields.

**Test.** `tests/web/ticket.test.js`, in Chromium, "a close that fills in part". It fails on release 0.4.0 and passes with
the fix.

**Cost.** None.
