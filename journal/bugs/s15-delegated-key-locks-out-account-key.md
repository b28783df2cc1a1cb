# S15: a delegated key locked out the account key

**Found by** an independent tester (a model).

**How it showed.** A read-only key filled each validator's connections. `tuvalo key revoke` was then disconnected everywhere.

**Cause.** The pools were shared by account, and the account's newest connection gave way. Waiting reads and the read quota were by account too.

**Fix.** Accounts are still ranked by their totals. Within the largest, the delegated key that holds the most gives way, and the account key last. Waiting reads and the read quota are shared by account and key.

**Test.** `Sessions.ADelegatedKeyLocksOutNoOtherKeyOfItsAccount` and `Sessions.WaitingReadsOfADelegatedKeyLeaveRoomForTheAccountKey`.

**Cost.** An account with several keys has a share of the reads for each.
