# V23: a TLS rotation and one crash halted the chain

**Found by** an independent tester (a model). A validator with 20% of stake died 1.5 s before the boundary, and every node then showed the new key as not in force.

**Cause.** Peers dropped the old key at the boundary, before its operator could know to switch, while the dead validator still counted as present.

**Fix.** Peers accept a validator's previous TLS key on a connection that also proves its consensus key. Until that proof, the connection is ignored and displaces no other, so a stolen TLS key is worthless at peers after the rotation.

**Tests.** "a validator that has not switched to its new TLS key still counts toward the quorum" in `tests/key_rotation.test.js`, and `PeerMeshTest.ARetiredTlsKeyConnectsOnlyWithTheConsensusKey`. Both fail with the fix taken out.

**Cost.** A firm that never switches is not jailed, although traders cannot reach it. Its log and health check say so.
