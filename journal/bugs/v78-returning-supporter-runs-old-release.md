# V78: a supporter that returned on the old release started the next version

**Found by** an independent tester (a model), who was asked to break the fix of [V67](v67-upgrade-counts-dead-supporter.md), on real processes.

**How it showed.** A dead supporter came back on release 0.6.0. Its votes made it present before its new report executed. Version 5 started, two of four nodes exited, and the chain halted.

**Cause.** Presence shows that a validator runs, and the report what it once ran. Neither shows what runs now.

**Fix.** The report itself must be recent. Nodes repeat it every 20 blocks while a version that they support is voted in and has not started.

**Cost.** The new version starts about a second later.

**Test.** `LiveUpgradeTest.AVersionWaitsUntilItsSupportingQuorumIsPresent`. In `VotedUpgradeTest`, validators now repeat their reports as nodes do, and the assertions are unchanged.
