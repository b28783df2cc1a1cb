# V29: a second TLS key change disconnects a node that has not switched (open)

**Found by** an independent tester (a model). With one other validator dead, the chain halted although three of four ran.

**Cause.** The fix of V23 keeps one retired key per validator, so the second change overwrites the key that the node still uses.

**Fix.** None was tried. The find came late, and each of the last changes to these rules had caused a regression. Keeping several retired keys should do it, since each needs the consensus key's proof anyway.

**Test.** `PeerMeshTest.KnownIssueV29ASecondTlsKeyChangeDisconnectsAPeerThatHasNotSwitched` is expected to fail.

**Cost.** None.
