# B5: a transfer that the token had refused was never relayed again

**Found by** the bridge's author (a model), and confirmed by an independent tester (a model): the withdrawal stayed `payable` after its recipient was unblocked. A pause of the token would have stranded every withdrawal sent during it.

**Cause.** The relayer skipped each leaf whose last log was `TransferFailed`, so as not to spend gas forever.

**Fix.** `payWithdrawals` returns the sum paid. The relayer simulates refused leaves in batches of their own, and sends a batch only if that sum is positive. A backoff was rejected, because it spends gas on
permanent failures. Simulating the token's `transfer` was too: it succeeds for a withdrawal to the contract itself, which never pays.

**Tests.** `PolicyTest.ARefusedTransferIsRetriedInABatchOfItsOwn`, and `checkRefusedTransfer` in `tests/bridge/bridge_round_trip.test.js`.
