# D30: an observer without its index served another chain's blocks

**Found by** an independent tester (a model). After a second launch, its operator deleted `index/`, and it answered with the old blocks and health 200.

**Cause.** Only the index named the chain, and a stored height was never compared with the verified one.

**Fix.** A start verifies the first stored epoch proof against the genesis. A stored certificate that differs from the verified one stops the observer.

**Tests.** `Archive.WithoutItsIndexItRefusesAnotherGenesis` and `WithoutItsIndexItStopsAtAnotherBranch` fail without the fix. The tester's script passes.

**Cost.** One more read per height while an index is rebuilt.
