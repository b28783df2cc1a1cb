# X88: a stop got predecessor_failed although its entry had filled

**Found by** an independent tester (a model).

**How it showed.** After a client's outage of 4 s, a queued stop with `requiresPredecessor` was refused.

**Cause.** The chain forgets a stream after 40 blocks. The SDKs signed the condition before they had fetched the predecessor's outcome.

**Fix.** While its predecessor is unresolved, a conditional action expires by the last block in which the chain must remember the stream. So it is judged truly or dropped. The TypeScript SDK also keeps it queued once
the predecessor is 20 blocks old, and signs it with the outcome known. The C++ SDK has no such queue, so its action is dropped, and the program can submit it again.

**Test.** `SubmissionTest.AConditionalActionExpiresBeforeTheChainCanForgetItsPredecessor`, and "X88" in `sdk-recovery.test.js`.
