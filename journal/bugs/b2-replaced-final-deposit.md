# B2: a reorganization of final blocks lost a deposit without an alarm

**Found by** an independent tester (a model). It replaced a final deposit of 100 USD by one of 500 USD for another account. That account got nothing, and every bridge reported no problem.

**Cause.** The reader compared only counts with the contract's, and both forks had one deposit.

**Fix.** The reader keeps the hash of its last final block, checks it at each new final block, and reads all logs again if it has changed. The conflict then locks the contract. The chain cannot credit the id again, so the docs tell operators to repay by a new deposit.

**Tests.** `checkReplacedFinalDeposit` in `tests/bridge/bridge_theft.test.js`.
