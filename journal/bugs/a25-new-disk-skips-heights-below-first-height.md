# A25: replacing each disk lost the heights below an archive's `first_height`

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** The validators' only archive began above height 1, so they kept the lower heights. Each new disk skipped those, and was healthy.

**Cause and fix.** Those of [A14](a14-new-disk-skips-unarchived-heights.md). `first_height` excuses only groups that no validator holds.

**Test.** `ArchiverTest.AnEmptyDiskSkipsOnlyWhatTheArchiveReaches`, in its case with `first_height`.
