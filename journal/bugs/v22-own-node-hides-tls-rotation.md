# V22: a firm's own node never showed its TLS rotation as in force

**Found by** an independent tester (a model). The firm waited as the steps say, and was jailed.

**Cause.** Peers drop the old key at the boundary, so the node executes no block of the new epoch and served its last state.

**Fix.** A node that knows the new set logs that its key is retired, and unless it is live ([V35](v35-late-tls-restart-stops-feeder.md)), answers reads of its state with that cause and status 503.

**Test.** "a validator whose TLS key is retired serves the current state, and degrades the status" in `tests/key_rotation.test.js`. It fails with the fix taken out. The tester's script, which failed without the fix, passes.

**Cost.** None.
