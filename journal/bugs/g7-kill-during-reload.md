# G7: A kill during the reload left a filled order open

**Found by.** An independent tester (a model).

**Symptom.** The next start saw no gap, and never reloaded.

**Cause.** The journal held an update after the gap, but not that a reload was owed.

**Fix.** `UpdatesMissed` precedes those updates in the journal, and only `AccountLoaded` clears it. An order that release 0.4.0
already left open this way stays so until the next reload.

**Test.** `OrderStoreTest.MissedUpdatesLeaveTheFilledSizeUnknownAndAReloadOwedAcrossARestart`. It fails with the fix taken out.
The tester's script passes.

**Cost.** One record per gap.
