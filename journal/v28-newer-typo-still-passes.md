# V28: the recount passed a mistyped proposal that was newer than the correct one

**Found by** an independent tester (a model). A market settled at a tenth of the agreed price.

**Cause.** [V26](v26-recount-passes-superseded-proposal.md)'s fix closed only older rivals.

**Fix.** In version 3, a vote to settle retracts that validator's votes for other prices. Any other proposal that passes removes its voters' rival votes that expire no later.

**Tests.** `GovernanceTest.ACorrectedVoteForANewerRivalIsRemoved`. The tester's script, which failed without the fix, passes.

**Cost.** The state has no time of a vote, so a parameter vote with a longer `--lifetime-blocks` than its correction stays. Repeating the correction retracts it.
