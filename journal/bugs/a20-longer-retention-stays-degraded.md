# A20: a longer retention than the peers' kept `tuvalo status` degraded

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** After a lost disk, a validator lacked heights that were within its own retention and that all peers had pruned. They counted as missing until that retention had passed.

**Cause.** The archiver skipped absent groups only once they had expired.

**Fix.** The rule of [A14](a14-new-disk-skips-unarchived-heights.md) does not ask for expiry: groups that no validator holds count as pruned once the archives reach past them.

**Test.** `ArchiverTest.AnEmptyDiskSkipsOnlyWhatTheArchiveReaches`.
