# A9: an unresponsive archive directory kept a validator from exiting

**Found by** an independent tester (a model), on a devnet. A FIFO in place of a segment stood for a network file system that does not answer.

**How it showed.** `tuvalo_archive_errors_total` stayed 0, and 25 s after SIGTERM the process still ran. By the code, the disk forecast and all other archives stopped too, a fatal error would have left a process that neither
signs nor exits, and an observer that read the directory would have stopped following.

**Cause.** Only URLs had a timeout.

**Fix.** Each access to a directory runs on a thread of its own, with the same timeout of 20 s. While one is outstanding, later ones fail at once, so each archive has at most one blocked thread.

**What remains.** A shutdown still waits for the timeouts of the current step, after signing has ended. It took 15 s with a URL that never answered.

**Test.** `ArchiverTest.AnUnresponsiveDirectoryIsAnErrorAndBlocksNoOtherArchive`.
