# B2: a reorganization of final blocks lost a deposit without an alarm

**Found by** an independent tester (a model). It replaced a final deposit of 100 USD by one of 500 USD for another account. That account got nothing, and every bridge reported no problem.

**Cause.** The reader compared only counts with the contract's, and both forks had one deposit.

**Fix.** The reader keeps the hash of its last final block, checks it at each new final block, and reads all logs again if it has changed. The conflict then locks the contract.

**The remainder.** The chain cannot credit the id again, so the new deposit was never credited. It now counts toward the deficit, and after the recovery the bridges attest it with its id plus 2^40.
The first version would have credited twice two deposits that had only exchanged their ids, so the bridge first looks for the contents under the other conflicting ids.
With the contract of release 0.6.0 nothing changes, because its operators may have repaid by hand, and a second credit would lock it.

**Tests.** `checkReplacedFinalDeposit` in `tests/bridge/bridge_theft.test.js`; `WatcherTest.ADepositWhoseIdIsTakenIsOwedAndGetsAnotherIdAfterTheRecovery` and `DepositsThatHaveExchangedTheirIdsAreNotCreditedAgain`.
