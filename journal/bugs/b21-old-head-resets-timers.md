# B21: an old head reset the timers of a lock

**Found by** an independent tester (a model). A stalled backend answered one second in five, and a forged checkpoint was paid.

**Cause.** The reader took any head. In the old state the checkpoint was absent, which ended the suspicion.

**Fix.** The head of `evm::ChainView` only moves forward.

**Tests.** `ContractReaderTest.ABackendWithAnOldHeadDoesNotMoveTheStateBack`; `bridge_random.test.js`.
