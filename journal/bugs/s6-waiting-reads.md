# S6: one account's waiting reads crowded out the others

**Found by** an independent tester (a model), who kept 128 reads waiting on each of 72 connections.

**Cause.** One first-come pool of 8,192.

**Fix.** A read cannot be taken back from the ledger, so nobody is evicted. Instead an [owner](s1-login-pool.md) may hold half as many reads as are free, which is the dynamic threshold
that promises use. Its first read is always taken. Connections without an owner leave half of the pool free.

**Test.** `Sessions.WaitingReadsOfOneClientLeaveRoomForOthers`. The tester's script passes: 0 of 200 requests refused.

**Cost.** One owner can have about 2,730 reads waiting in place of 8,192. Each read posts one more task.
