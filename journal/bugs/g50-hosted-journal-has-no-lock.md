# G50: two gateways could write one journal

**Found by** an independent tester (a model), on a devnet. No release had the bug.

**How it showed.** A one-account gateway started on `accounts/alice` while the shared gateway served alice. Its compaction deleted the file that the shared gateway writes to.
An idle account then stopped. A busy one has the file open, so nothing would have told it that its records are lost.

**Cause.** To save a file descriptor, a hosted journal released its lock for good. The lock of `markets/` was meant to cover it, but a gateway with another `data_directory` does not take that lock.

**Fix.** A journal holds its lock whenever its file is open. A second gateway is refused while the account is busy. If it starts while the account is idle, it gets the journal,
and the hosted account stops at its next write, before it sends anything. An idle account still has no file open. A permanent lock would refuse in both cases, for one descriptor for each account.

**Test.** `tests/gateway/gateway_account_isolation.test.js`.
