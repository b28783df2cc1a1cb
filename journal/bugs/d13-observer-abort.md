# D13: an observer aborted on a failed index write

**Found by** an independent tester (a model). It named no file.

**Cause.** An assertion in RocksDB's file writer, reached when its text log is written after a failed write. The first guess
was the use of the database after the failure; ending that alone left 4 of 6 exits wrong.

**Fix.** The indexes have no text log. A database is neither written nor closed after a failed write, errors name its
directory, and a failure of the address index stops the observer too.

**Tests and runs.** `TagIndexDeathTest.FailedWriteDoesNotAbort`. It fails with the fix taken out. The tester's script passes.

**Cost.** There is no `LOG` file in `index/`.
