# D24: a rollback emptied the deposit queue, and revived a retracted deposit

**Found by** an independent tester (a model). It came from the first fix of K7.

**Cause.** That fix appended a write count, which release 0.4.0 read as damage. After the next upgrade, the stale copy had
the higher count.

**Fix.** `deposits` keeps its format. The copy lists the checksums of its last versions, and wins only over one of those.

**Tests and runs.** `DepositFile.SurvivesARollbackToThePreviousRelease`. It fails with the fix taken out. The tester's script
passes.

**Cost.** Up to 32 KiB per write. A `deposits` more than 4,096 writes older than its copy passes as the newer one.
