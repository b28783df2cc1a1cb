# G6: A filled order was NEW during the reload

**Found by.** An independent tester (a model).

**Symptom.** It stayed so for 5 s after a long outage, and a reconnected stream never showed its end.

**Cause.** Readiness was checked only at the start.

**Fix.** Reads wait while updates are fetched or a reload is owed, and the user stream stays closed until the reload is done.

**Test.** `tests/gateway/gateway_outage.test.js`, the first test. It fails on release 0.4.0 and passes with the fix. The
tester's script passes.

**Cost.** Reads wait about 5 s after such an outage, and briefly after each change of validator.
