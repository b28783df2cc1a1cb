# B53: two deposits exited with 0 for one transaction

**Found by** an independent tester (a model). One wallet ran the same `contract deposit` twice at once. Both printed the same hash and exited with 0.

**Cause.** Signatures are deterministic, so both signed the same bytes. Since B27's fix, "already known" counts as acceptance.

**Fix.** `execute_call` adds a random number below 16,384 to the gas limit, once for each call. The process that loses the nonce ends with 3 after its timeout. It does not take the next nonce, because a backend that lags may hide its own receipt.

**Cost.** Unused gas is not charged. Two simultaneous equal calls still collide once in 16,384 times.

**Test.** `TransactionSenderTest.TwoSendersOfOneCallSignDifferentTransactions`.
