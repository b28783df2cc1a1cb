# G36: A filled order was denied by its `chainOrderId`

**Found by.** An independent tester (a model).

**Symptom.** With a new or restored journal, it answered -1007 by name, and -2013 by `chainOrderId`.

**Cause.** Only lookups by name consulted the chain's used ids.

**Fix.** Lookups by id do too. A second tester found that this missed ids in gaps that the chain has closed, which its runs
omit. An unknown id below a used one of its bit length gets -1007 as well.

**Test.** `tests/gateway/gateway_outage.test.js`, "another client's order that began and ended in the outage is not denied".

**Cost.** So does such an id that was never used.

**Without the fix.** The test fails without the lookup, and without the rule for closed gaps.
