# V21: a validator that missed TLS key requests refused the peers that had switched

**Found by** an independent tester (a model). The chain stayed halted with 75% of stake running.

**Cause.** A node learns of a requested key from a block, which it could fetch only from the peers that it refused.

**Fix.** A node retains its TLS key once it sees the request to replace it, as in [V17](v17-consensus-rotation-steps-halt.md). If a peer closes a connection before its greeting, the next is dialled with the other key.

**Test.** "a validator that has missed TLS key requests is reached by the peers that switched early" in `tests/key_rotation.test.js`. It fails with the fix taken out. The tester's script, which failed without the fix, passes.

**Cost.** During a rotation, the disk together with `storage.key` reveals the outgoing key.
