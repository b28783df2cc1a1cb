# C97: a plain run erased a state file's proof, and a disclosure omitted a market's units

**Found by** an independent tester (a model).

**How it showed.** After one run without `--prove-complete`, the next with it read the whole chain again. `disclosure verify` at a validator printed no name, price or size for a market that was listed after the genesis.

**Cause.** The file had one flag for the proof, tied to its newest height. A validator serves no market changes, and the command took that for none.

**Fix.** The file keeps the height and validator set up to which it is proven, and a proof resumes there. Earlier files still open. The command now says why it prints only ticks and lots.
It cannot print more: a validator has no index of the results that list markets, and its list of markets has no proof over HTTP.

**Test.** `StatementTest.AProofOfCompletenessSurvivesARunWithoutOne`.
