# A2: a validator pruned into an archive that had lost all earlier history

**Found by** an independent tester (a model), on a devnet.

**How it showed.** A validator that had pruned 26,623 heights was given an empty directory as its only archive, which is what a mount point is while its disk is absent. It wrote the next groups there, pruned them, and reported no error.
The next mount would have hidden the only copies. The loss of a whole archive raised no alert either.

**Cause.** Each group was checked alone. Only a directory that did not exist counted as unmounted, and the manual's example named a mount point.

**Fix.** A group is written or pruned only if the archive returns its first segment and that of the group before. If files disappear that the validator still holds, the upload starts again from its lowest group.
`first_height` exempts the older heights, so that an archive that is lost for good does not stop pruning for ever. The manual names a directory below the mount point.

**A mistake.** The first fix did not repair a damaged previous segment, so uploads would have waited for its retention to end. A devnet with truncated files showed that. That run of 160 s also had an archive that was
swapped for an empty directory three times, and kills of all validators. No file was written to the empty directory, and `archive verify` and `check` passed.

**Cost.** Two more segments are read per group, without checking their signatures.

**What remains.** A validator that has pruned nothing cannot tell a mount point from a new archive, and fills it. A file that an archive loses after its last check is noticed only by `archive verify`;
`ArchiverTest.KnownIssueA2AFileThatIsLostAfterItsLastCheckRaisesNoError` shows that.

**Tests.** `ArchiverTest.PrunesNothingIntoAnArchiveThatLacksThePrunedHeights` and `UploadsAgainWhatADirectoryHasLostWithinTheRetention`.
