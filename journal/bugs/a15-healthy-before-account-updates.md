# A15: a new disk was healthy before it had the account updates

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** With an archive, replacing each disk as soon as `/v1/health` answered 200 lost the older account updates.

**Cause.** Health excused every gap below the archived height, although no archive holds updates.

**Fix.** That exception is deleted, with [A14](a14-new-disk-skips-unarchived-heights.md), which has the cost.

**Test.** `HistoryTest.ANewDiskIsHealthyOnlyOnceItHoldsWhatNoCheckedArchiveDoes`. It succeeds `ANewDiskIsHealthyBeforeItHoldsTheArchivedHeights`, which prescribed the bug, and keeps that test's final checks.
