# B14: a thief who stops or removes the honest validators avoids the lock

**Found by** an independent tester (a model). It paused all validators of a devnet, submitted a forged checkpoint, and was paid after the dispute period. The bridges locked only once the validators resumed.

**Cause.** A forged checkpoint with a leaf count above the chain's contradicts nothing, so it locks only by a timer. That runs only while the validator answers and is in the set. A quorum of consensus keys
can probably stop honest validators, by certifying conflicting blocks, or remove them, by slashing and jailing. Neither of those was tried. The contract's limits still bound the theft.

**Fix.** The bridge now [holds](../decisions/bridge-holds.md) the contract on any statement that it cannot confirm.

**Tests.** `bridge_theft.test.js`, "while the validators are stopped", and `PolicyTest.AValidatorThatAThiefHasStalledStoppedOrRemovedHoldsForAsLongAsThatLasts`.
