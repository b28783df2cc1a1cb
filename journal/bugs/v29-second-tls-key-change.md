# V29: a second TLS key change disconnected a node that had not switched

**Found by** an independent tester (a model). With one other validator dead, the chain halted although three of four ran.

**Cause.** The fix of V23 kept one retired key per validator, so the second change overwrote the key that the node still used. A key that changed while its validator was jailed was not kept at all.

**Fix.** Peers keep every key that was ever in force for a validator, and accept each only with the consensus key's proof. Of two validators on retired keys, the one with the lower index dials once, and checks the
listener's key after the handshake. One dial per retired key would have let a firm multiply its peers' handshakes ([O8](o8-redials-prolong-a-halt.md)).

**Tests.** `PeerMeshTest.PeersThatHaveMissedSeveralTlsKeyChangesStayConnectedAndReconnect`, which was the expected failure, and `APeerWhoseTlsKeyChangedInJailConnectsWithItsOldKey`. V23's test in
`tests/key_rotation.test.js` changes one key twice. All three fail with the fix taken out. The tester's script passes.

**Cost.** One key in memory per rotation.
