# T19: no check stated what a trader is guaranteed

**Found by** the testers (models) who found those bugs.

**How it showed.** The audit and the property test passed X73 to X82.

**Cause.** The reference model restates the engine's rules, so it shares their mistakes.

**Fix.** `guarantee_checker_testing.cpp` states the guarantees as bounds on views and events, and the random scenarios run it after every step. They now also draw post-only orders, stop-losses, caps and votes on margin rates. The audit sees no marks or equities, so it checks only forced prices against the reports, and delisted markets.

**What remains.** The scenarios end each move in its block. Moves of several blocks are checked by the comparison with the model, for solvency and conservation, and by the `PriceGap` tests. The simulator runs none of these checks.

**Test.** `Promises.SearchFindsTheViolatedGuaranteesOfVersion4` finds ten kinds of violation in version 4. The band and the allowance need larger states, so two `ForcedClose` tests show those checks failing. `ForcedFills.*` does the same for the audit.
