# V28: the recount passed a mistyped proposal that was newer than the correct one

**Found by** an independent tester (a model). A market settled at a tenth of the agreed price.

**Cause.** [V26](v26-recount-passes-superseded-proposal.md)'s fix closed only older rivals.

**Fix.** In version 3, a vote to settle retracts that validator's votes for other prices. Any other proposal that passes removes its voters' rival votes that expire no later. The state has no time of a vote, so that first missed a
mistyped vote with a longer lifetime. A correction now shortens it to its own.

**Tests.** `GovernanceTest.ACorrectedVoteForANewerRivalIsRemoved` and `ACorrectedVoteWithALongerLifetimeIsRemoved`. Both fail with the fix taken out. The tester's script, which failed without the fix, passes.

**Cost.** A corrected vote can expire sooner than its `--lifetime-blocks`.
