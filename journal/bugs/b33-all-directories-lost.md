# B33: the loss of every bridge's directory ended withdrawals

**Found by** an independent tester (a model). After 8,448 withdrawals, all bridges lost their data directories, and no later withdrawal was paid. The docs asked for no backup.

**Cause.** A bridge needed every leaf before it did anything, and the chain evicts those that a quorum has stored.

**Fix.** The paths of later leaves need only the accumulator of the evicted ones, which the chain keeps. After 100 failed attempts a bridge continues from that, reports the problem `withdrawals`, and keeps asking its peers. A restored file fills the gap.
A checkpoint of fewer leaves cannot be confirmed, so it causes a hold and never a lock, and one recovery cancels those.

**What remains.** An evicted withdrawal that was still unpaid needs a copy of the file, since no other place has its id, amount and recipient. Keeping them all in the state was [rejected for its size](../decisions/bridge-process.md#where-the-authorizations-live). The docs now ask for a backup.

**Tests.** `SkippedLeavesTest.*`; `WatcherTest.WithdrawalsThatNoPeerHasStopNoLaterOneAndAreFetchedOnceAPeerHasThem`.
