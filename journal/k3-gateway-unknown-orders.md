# K3: Orders stayed unknown in the gateway

**Found by.** A model, reading the code and the documents' limits.

**Symptom.** After a long outage or a revoked key they answered -1007 for good.

**Cause.** Nothing revisited an order that the client had given up.

**Fix.** Such an order owes a reload, which decides from the chain's used ids whether it was accepted (G5), and the statement
gives its fills (K2). It stays unknown only where no source has the answer: the chain has forgotten the id, or there is no
observer.

**Test.** `tests/gateway/gateway_outage.test.js`, all three tests. It fails on release 0.4.0 and passes with the fix. Also
`OrderStoreTest.AnExpiredOrderIsDroppedOnlyIfTheChainWouldRememberIt`. The tester's script passes.

**Cost.** One read of the account.
