# C103: timeouts were taken for pruning

**Found by** an independent tester (a model).

**How it showed.** A C++ client whose gap was partly pruned lost its network for 20 s. It then reported the whole gap as missed, with 20 updates that every validator held.

**Cause.** The search for the oldest retained update ended once it had passed every validator, whether they had answered or timed out.

**Fix.** It goes round until a quorum has answered it to the end. The TypeScript SDK already counts only answers.

**Test.** `PrunedUpdatesTest.AnOutageDuringTheSearchSkipsNoRetainedUpdate`.
