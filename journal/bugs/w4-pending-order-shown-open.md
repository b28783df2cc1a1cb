# W4: An order without an outcome was listed as open

**Found by.** An independent tester (a model).

**Symptom.** In a halt it was "still open", and then vanished.

**Cause.** The table ignored `stage`.

**Fix.** Such a row is marked and counted apart, and the notice of an unresolved order shows its drop until it is dismissed.

**Test.** `tests/web/ticket.test.js`, in Chromium, "a stop that is sent into a halt". It fails on release 0.4.0 and passes
with the fix.

**Cost.** None.
