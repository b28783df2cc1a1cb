# V39: a market that was paused under version 2 settled at its wrong mark under version 3

**Found by** an independent tester (a model). The settlement and the pause passed just before the upgrade.

**Cause.** Only a pause that passed under version 3 suspended a settlement.

**Fix.** The first block of version 3 suspends the waiting settlement of every paused market.

**Tests.** `Version2GovernanceTest.AfterTheUpgradeASettlementWaitsForAnEarlierPause` fails without the fix. The tester's script passes.

**Cost.** Version 2 does not record the order of the two votes, so a settlement that passed during the pause must pass again.
