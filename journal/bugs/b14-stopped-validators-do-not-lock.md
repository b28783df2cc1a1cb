# B14: a thief who stops or removes the honest validators avoids the lock

**Found by** an independent tester (a model). It paused all validators of a devnet, submitted a forged checkpoint, and was paid after the dispute period. The bridges locked only once the validators resumed. **Open.**

**Cause.** A forged checkpoint with a leaf count above the chain's contradicts nothing, so it locks only by a timer. That runs only while the validator answers and is in the set. A quorum of consensus keys
can probably stop honest validators, by certifying conflicting blocks, or remove them, by slashing and jailing. Neither of those was tried. The contract's limits still bound the theft.

**Options.** Counting the time without an answer would freeze all funds whenever `lockStakeBps` of stake is down for a few minutes, which makes [B13](b13-cut-off-validator-locks.md) routine. A bridge that also follows
the chain as a light client, through any node, could tell its own validator's outage from a halt of the whole chain, and lock only on the second. That is not built. The docs tell operators to watch the contract in a halt.

**Test.** `PolicyTest.KnownIssueB14AValidatorThatAThiefHasRemovedDoesNotLock` is expected to fail.
