# G8: A restored backup gave old ids to other orders

**Found by.** An independent tester (a model).

**Symptom.** A cancel by id removed the wrong order.

**Cause.** Each start added a constant to the journal's counter.

**Fix.** A run's first id follows from the clock's microseconds, and lies above every id of release 0.4.0. If the clock is
behind the journal, the step is random. Ids in between answer -1007. The height was rejected as the source, since two starts
in one halt share it.

**Test.** `tests/gateway/gateway_journal.test.js`, "a restored backup gives no earlier orderId to another order". It fails on
release 0.4.0 and passes with the fix. The tester's script passes.

**Cost.** None. With a clock that was set back, uniqueness is probable and not certain.
