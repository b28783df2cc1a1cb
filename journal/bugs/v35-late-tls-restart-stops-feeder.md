# V35: a TLS rotation stopped the firm's price feed

**Found by** an independent tester (a model). With two of four firms yet to restart, every mark went stale, and `tuvalo status` exited with 0.

**Cause.** [V22](v22-own-node-hides-tls-rotation.md)'s fix refused reads of the state, although since V23 such a node follows the chain. The feeder reads the markets there. The status had no field for a retired key.

**Fix.** A live node serves its state. `/v1/status` has `is_tls_key_retired`, and `tuvalo status` lists it and exits with 3.

**Tests.** "a validator whose TLS key is retired serves the current state, and degrades the status" in `tests/key_rotation.test.js` fails without the fix. The tester's script passes.

**Cost.** None.
