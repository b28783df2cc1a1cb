# G72: a filled order was reported rejected, or an unused id stayed blocked

**Found by** an independent tester (a model). It took a retry while a cancel of the rejected attempt was in flight, an archival and a restart.

**Cause.** A retry copied `pending_cancel_count`, and only the retry's copy was decremented. So the rejected attempt stayed in the store for ever, and became the latest order of its id once the retry was archived.

**Fix.** The count moves to the retry. Decoding a checkpoint recounts it from the pending actions, which repairs existing journals. A lookup by chain id prefers an accepted order in the archive to an attempt without effect in the store.

**Test.** `OrderIdentityTest.ARejectedOrderIsArchivedNoLaterThanItsRetry` and `ACheckpointKeepsAnIdBlockedOnlyWhileItsCancelIsPending`.

**Cost.** None.
