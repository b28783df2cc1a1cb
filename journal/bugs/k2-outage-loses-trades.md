# K2: A long outage lost trades and invented prices

**Found by.** A model, reading the code and the documents' limits.

**Symptom.** `userTrades` lacked fills, and `avgPrice` came from the limit price.

**Cause.** The gateway had no source for pruned updates.

**Fix.** The journal records each gap. The gateway reads its trades and incomes, and each order's true fills, from the
statement. Until then, queries and pages that depend on them get -1007. The statement does not say how an order ended: see
[G31](g31-recovery-guesses-status.md). Gaps that release 0.4.0 passed were not recorded, and their trades stay missing.

**Test.** `tests/gateway/gateway_outage.test.js`, the first two tests. It fails on release 0.4.0 and passes with the fix. The
tester's script passes.

**Cost.** `isAvgPriceEstimated` is gone. Without an observer, pages over a gap fail until `acknowledgeOutage`.
