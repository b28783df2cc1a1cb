# C38: a statement failed on an honest observer that started from a checkpoint

**Found by** an independent tester (a model).

**How it showed.** `history --from-epoch 2` said `it omitted height 298` of an observer that starts with that epoch, at 299.

**Cause.** A regression of [K10](k10-newest-entries.md), whose proof began at the epoch's announcement.

**Fix.** The proof begins at the observer's first height if the last entry is not below it. Otherwise the error says what the observer cannot
prove, and names `--trust-observer`.

**Test.** `StatementTest.AnObserverFromACheckpointProvesTheNewestEntriesOnlyIfItHoldsTheLast` fails without the fix. The tester's script
failed before the fix.

**Cost.** An observer that lies about its first height learns whether the last entry is below it.

## Second attempt

**An account without an entry since the checkpoint.** The observer proves its first height's public result against the tip. If that height belongs to an earlier
epoch or starts the first requested one, no note can precede it, and both readers start there. That also repairs `--prove-complete`.

**An unproven state file.** The reader keeps it and proves every block after it, so this observer is trusted for nothing. The statement stays marked as unproven, as the file was.
More is impossible: only the blocks between the last entry and the checkpoint show that they hold no note, and the observer lacks them. Validators' drop statements need a login, which a viewer key cannot make.

**Tests.** `StatementTest.AnObserverThatStartsWithAnEpochProvesThatAnAccountHasNoEntryInIt`, the test above, which expected the error, and "C38" in `sdk-statement.test.js`.
The last runs both readers and fails without the fix. The first passes without it, because its chain starts an epoch right after the announcement; it guards against a false first epoch.

**Cost.** One more endpoint and request.
