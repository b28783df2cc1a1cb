# V24: stake was released within a raised evidence window

**Found by** an independent tester (a model). It came from reading the code.

**Cause.** A release height was fixed under the old parameters.

**Fix.** In version 3, raising `evidence_window_blocks` delays every waiting release by as much.

**Tests.** `GovernanceTest.UnbondingOutlastsARaisedEvidenceWindow`; `Version2GovernanceTest.StakeIsReleasedWithinARaisedEvidenceWindow` shows the old rule.

**Cost.** Stake that is unbonding returns later after such a vote.
