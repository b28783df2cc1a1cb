# A17: an observer that was restored from a backup never finished its backfill

**Found by** an independent tester (a model).

**How it showed.** The observer was the validators' only archive, and lost its disk. It started from a checkpoint with a backup as its archive. It stayed `is_backfilling` with health 200, served no statement, and the validators never pruned again.

**Cause.** The backfill read only archives, and waited for one to get the heights between the backup's end and the checkpoint. Only the validators held those, and they waited for the observer.

**Fix.** `EarlyHistory` asks the upstreams, in turn, for a height that no archive has. Their results get the same check of certificates and contents as a segment's (`segments/result_verification.hpp`), before the
check of the links that stops the observer on a fork. So an upstream cannot stop it with a forged result. A height that no source has is logged, once for each upstream.
A new observer also no longer waits up to 1,024 blocks for an archive to get its checkpoint's group. The tester's case passes.

Such a certificate may lack a quorum's signatures. That is harmless, because a withdrawal's proof can use a later certificate.

**Test.** `PrunedChainTest.AnObserverFetchesTheHeightsAfterItsArchivesFromAnHonestUpstream`, with one upstream that is down and two that alter results.

**Cost.** The backfill shares a thread with the address and candle indexes, so a silent upstream delays them by its timeout, as a silent archive does.
