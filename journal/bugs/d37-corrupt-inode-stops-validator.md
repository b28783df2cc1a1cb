# D37: a corrupt inode stopped a validator that could recover

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** `EUCLEAN` from a read of a snapshot's chunk, or `EIO` from its `open`, ended the process at each start.

**Cause.** Only `EIO` from a read counted as damage.

**Fix.** One function classifies the errors of opening an existing file and of reading it. The batch log's recovery skips a segment that cannot be opened.

**Test.** `PosixFileSystem.ACorruptInodeOrSectorIsDamageAndADeniedAccessIsFatal`, which injects the errors with a seccomp filter on one thread.
