# A24: a validator that joined a pruned chain kept `tuvalo status` degraded

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** Without an archive, the newcomer lacked the pruned heights for good. With its own empty archive and `first_height`, it also never wrote a segment.

**Cause.** A peer's denial does not say whether it has pruned a height or lost it. And the archiver checked the last absent group even in an archive that need not hold it.

**Fix.** `tuvalo status` reads every validator's `first_height`, which is raised only over archived heights, and does not count lower ones as missing. The archiver checks no absent group below an archive's `first_height`.

**Rejected.** The validator could take a lost gap that ends at a group's boundary for pruning. That would hide the loss of the oldest file on every validator. So its own metric still counts those heights until it names an archive.

**Tests.** `ClusterStatusTest.OnlyHeightsThatAnotherValidatorHasPrunedMayBeMissing`, `ArchiverTest.AnEmptyDiskSkipsOnlyWhatTheArchiveReaches`.
