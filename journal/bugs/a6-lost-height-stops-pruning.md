# A6: a height that no node holds stops pruning

**Found by** the author of [the segments](../decisions/history-segments.md), by reasoning. An independent tester (a model) reproduced it in a unit test. **Open.**

**How it shows.** Archiving and pruning stop at the group with that height, `TuvaloArchiveFailing` fires, and the disk fills as it does without archives. Nothing is deleted.

**Cause.** A segment has no form for a missing height, and the rest of the group would be lost if it were skipped.

**Test.** `ArchiverTest.PrunesPastAHeightThatNoNodeHolds` is expected to fail.
