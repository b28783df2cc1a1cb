# K22: a lost gap kept a restarted validator unhealthy

**Found by** a reading of the documents and the code (a model). A tester showed it with one member down.

**Cause.** Only memory held that every member had denied the gap.

**Fix.** The file `lost-history` keeps that. `missing_history_blocks` and `tuvalo status` go on reporting the gap, and
`docs/recovery.md` says how to fill it.

**Tests and runs.** `HistoryTest.LostGapStaysLostAcrossARestartWhileAMemberIsDown`. It fails with the fix taken out. The
tester's script passes.

**Cost.** On an empty disk the validator still waits for every member.
