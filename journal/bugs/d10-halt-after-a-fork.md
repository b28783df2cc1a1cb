# D10: the steps after a fork left the chain halted

**Found by** an independent tester (a model). The returning validator had the longer branch. If it was epochs ahead, its
peers stopped and it did not.

**Cause.** Its peers stored its finality proofs, locks and epoch proofs before anybody had compared the branches.

**Fix.** A validator compares certificates with each peer once per start, and passes no votes or proofs until then. One whose
chain has advanced lets the returning peer compare first.

**Tests and runs.** `StoredData/Fork.StopsOnlyTheReturningValidator`. It fails with the fix taken out. The tester's script
passes.

**Second fix.** The comparison used the sync port, and a peer was trusted after 1 s of silence, so that a blocked sync port could not halt the chain. It
now travels with the votes, and does not wait behind downloads. So from protocol version 3 there is no timeout. `StoredData/Fork`'s fourth case blocks the sync ports.

**Third fix.** Version 2 kept the timeout for every peer. It now applies only to a peer whose greeting is that of release 0.4.0, and only while it has no connection on the sync port. That release answers
nowhere else, so without the timeout a blocked port would halt a rolling install. `StoredData/SilentLegacyPeers` and `ForkCheck.ASilentPeerIsClearedOnlyIfItsAnswerCannotArrive`, which was the expected failure, cover both cases. The first fails if a connected peer gets the timeout.


**Closed** with protocol version 4, which speaks to no earlier release. The timeout, the detection of 0.4.0's greeting and `set_peer_unreachable` are deleted, so only an answer clears a peer.
`StoredData/SilentPeers.AreNotTrustedUntilTheyAnswerTheForkCheck` (sync ports open and blocked) succeeds the expected failure, and `ForkCheck.APeerIsClearedOnlyByItsAnswer` the ledger's test. The old trigger, a greeting of
release 0.4.0, is now refused before any message is read (`SupportedVersion.AMismatchNamesBothVersions`, `PeerMeshTest.FramesOfAPeerThatStatesNoVersionAreIgnored`).

**Cost.** A restart takes one more round trip, and up to 300 ms more toward a peer that has not met the validator since its own start.
