# C38: a statement failed on an honest observer that started from a checkpoint

**Found by** an independent tester (a model).

**How it showed.** `history --from-epoch 2` said `it omitted height 298` of an observer that starts with that epoch, at 299.

**Cause.** A regression of [K10](k10-newest-entries.md), whose proof began at the epoch's announcement.

**Fix.** The proof begins at the observer's first height if the last entry is not below it. Otherwise the error says what the observer cannot
prove, and names `--trust-observer`.

**Test.** `StatementTest.AnObserverFromACheckpointProvesTheNewestEntriesOnlyIfItHoldsTheLast` fails without the fix. The tester's script
failed before the fix.

**Cost.** An observer that lies about its first height learns whether the last entry is below it.
