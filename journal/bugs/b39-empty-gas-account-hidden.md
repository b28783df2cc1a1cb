# B39: an empty gas account showed in few status replies

**Found by** an independent tester (a model). The problem `relay` was in 23 of 100 replies.

**Cause.** The wait after a refusal looked like a pending transaction, which cleared the problem.

**Fix.** The sender repeats the error until its next attempt, and checks the balance before it sends.

**Tests.** `TransactionSenderTest.ARefusalIsReportedUntilAnAttemptSucceeds`.
