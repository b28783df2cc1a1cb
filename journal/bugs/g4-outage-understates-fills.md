# G4: An order that ended after a long outage lacked its fills

**Found by.** An independent tester (a model).

**Symptom.** CANCELED with `executedQty` 0, for 0.07 filled.

**Cause.** Updates after the gap ended the order before the reload could correct it.

**Fix.** The `UpdatesMissed` record marks the filled size of every unended order as unknown, until a snapshot or the
statement gives it. Meanwhile a query gets -1007.

**Test.** `tests/gateway/gateway_outage.test.js`, the first two tests. It fails on release 0.4.0 and passes with the fix. The
tester's script passes.

**Cost.** Checkpoint format 3.
