# D10: the steps after a fork left the chain halted

**Found by** an independent tester (a model). The returning validator had the longer branch. If it was epochs ahead, its
peers stopped and it did not.

**Cause.** Its peers stored its finality proofs, locks and epoch proofs before anybody had compared the branches.

**Fix.** A validator compares certificates with each peer once per start, and passes no votes or proofs until then. One whose
chain has advanced lets the returning peer compare first.

**Tests and runs.** `StoredData/Fork.StopsOnlyTheReturningValidator`. It fails with the fix taken out. The tester's script
passes.

**Cost.** A restart takes one more round trip on the sync mesh, and up to 300 ms more toward a peer that has not met the
validator since its own start. After 1 s without an answer the peer is trusted as before, so that a blocked sync port cannot
halt the chain.
