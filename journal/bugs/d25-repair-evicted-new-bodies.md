# D25: a repair evicted the newest bodies

**Found by** an independent tester (a model). It came from the fix of D6, on an observer that had run without bodies and then
got a cap below the size of the chain.

**Cause.** Every height that never had bodies was fetched, newest first, and the log prunes in the order of writing.

**Fix.** Bodies older than all stored ones are fetched only while the log is below three eighths of its cap.

**Tests and runs.** `RepairTest.OldBodiesDoNotEvictTheNewest`. It fails with the fix taken out. The tester's script, which
failed in 2 of 4 runs, passed twice.

**Cost.** Such an observer fills the rest of its cap only with new blocks.
