# G14: Four lists ignored a `chainOrderId`

**Found by.** An independent tester (a model).

**Symptom.** They returned nothing.

**Cause.** They compared only local ids.

**Fix.** They resolve the id first. A paging cursor below 2^48 stays a cursor.

**Test.** `tests/gateway/gateway_answers.test.js`, "the lists accept a chainOrderId". It fails on release 0.4.0 and passes
with the fix. The tester's script passes.

**Cost.** None.
