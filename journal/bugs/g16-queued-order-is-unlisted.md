# G16: A queued order was in no list

**Found by.** An independent tester (a model).

**Symptom.** It then executed.

**Cause.** An order entered the store only when it was sent.

**Fix.** An order that has to wait is recorded at once, with the stage `queued`. If it is never sent, also through a restart,
it is dropped.

**Test.** `tests/gateway/gateway_answers.test.js`, "an order that waits behind a change of leverage is listed". It fails on
release 0.4.0 and passes with the fix. The tester's script passes.

**Cost.** One record per waiting order.
