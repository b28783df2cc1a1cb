# V27: two validators with retired TLS keys could not connect

**Found by** an independent tester (a model). After a restart, the chain halted with all four validators running.

**Cause.** [V23](v23-tls-rotation-and-crash-halt-chain.md)'s fix accepted a retired key only from the end that dials.

**Fix.** Of two such validators, the one with the lower key also dials the other's retired key, and requires the same proof.

**Tests.** "a validator that has not switched to its new TLS key still counts toward the quorum" in `tests/key_rotation.test.js` has two of them. It fails with the fix taken out. The tester's script, which failed without the fix, passes.

**Cost.** One more failed handshake per dial while a validator runs on its retired key.
