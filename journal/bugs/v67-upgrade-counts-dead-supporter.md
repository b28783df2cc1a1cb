# V67: a version started on a dead validator's report, and the chain halted

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** Three of four validators supported the next version, and one of them died. The vote started that version, the fourth exited, and half of the stake was left.

**Cause.** A report of support counted for ever.

**Fix.** Nodes repeat their reports while a voted version waits, and from version 5 only those of the last 60 blocks count. The first fix used presence, which [was not enough](v78-returning-supporter-runs-old-release.md). The upgrade to version 5 itself runs by the rule of version 4, which cannot change. But an epoch needs a quorum's acknowledgement of its key, and the validators that lack the
version hold less than a third. So a node of this release neither deals nor acknowledges a key while the announcement would start a version that no present quorum supports.

**Rejected.** Live supporters could withdraw their reports, which version 4 allows. They could then not tell when to report again.

**Cost.** In version 4, the epoch does not end until a supporter returns, is jailed, or another validator upgrades. Blocks go on. A supporter that dies in the last 60 blocks before the boundary still counts, as one
that dies just after it must.

**Test.** `LiveUpgradeTest.AVersionWaitsUntilItsSupportingQuorumIsPresent`, from versions 4 and 5.
