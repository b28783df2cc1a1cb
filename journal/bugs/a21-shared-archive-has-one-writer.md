# A21: a second user could not write to a shared archive directory

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** The first validator created a subdirectory with mode 0755 in a directory with mode 2775. A validator under another user of that group could then add no segment.

**Cause.** `make_public` replaced the mode. `archive copy` did the same to an existing output directory.

**Fix.** It only adds permissions, and a directory is writable by its group if its parent is, has that group and is not sticky.

A second tester found that mode 775 is not enough for users with different primary groups (A26). That is what the setgid bit is for, and the manual now names mode 2775.

**Test.** `PosixFileSystem.APublicDirectoryIsWritableByTheGroupThatSharesItsParent`.
