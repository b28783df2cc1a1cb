# D7: a damaged epoch proof stayed damaged

**Found by** an independent tester (a model). `withdrawal prove` failed at a validator with health 200.

**Cause.** The scrub omitted epoch proofs, on observers too.

**Fix.** Both scrub them. A validator writes a damaged one again from memory, and an observer fetches it. `/v1/chain` answers
503 rather than an earlier epoch meanwhile.

**Tests and runs.** `HistoryTest.LostEpochProofsAreWrittenAgain`. It fails with the fix taken out. The tester's script
passes.

**Cost.** A second copy of the epoch proofs in memory.
