# C43: a client's orders got neither an outcome nor a drop

**Found by** the simulator, in seed 9802824 at `6964609`. It was the only failure of the seeds from 9800000 to 9802999.

**How it showed.** 30 expired orders of a C++ client were still unresolved after 20 s on a live chain.

**Cause.** A halt kept the chain in epoch 0 for 5 s, so K13's update check started a round of drop statements for that epoch. Validators find their
signing key in the epoch's proof, and epoch 0 has none: a trace showed 3,652 replies to that round, all empty. An account is in one round at a time, and a
round started again only after four connection timeouts, which the halt had backed off to 8 s each. A round whose signers leave the set blocks in the same way.
Two wrong guesses came first: K14's search for refusals, and the Byzantine validator that the client used.

**Fix.** The C++ SDK starts its checks after epoch 0, in which no order is taken. A round starts again when one of its validators leaves or changes
its key. The TypeScript SDK needed no change: its rounds ask once, and a check does not hold back a drop proof.

**Tests.** `LightRecovery.ProvesADropPromptlyAfterAHaltInEpochZero` and `RecoveryTest.ACheckThatAwaitsDepartedValidatorsDoesNotDelayADrop` fail without the fix.
The seed passes. "C43" in `sdk-drop-prover.test.js` pins the TypeScript behaviour.

**Cost.** A round that spans a change of the set is repeated.
