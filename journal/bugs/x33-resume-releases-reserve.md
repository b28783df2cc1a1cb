# X33: a resumption without a price released the reserve of a wrong mark

**Found by** an independent tester (a model). The feed went wrong and was switched off, and the paused market was resumed to delist it. A short that had deposited 10,000 USD withdrew 48,000.

**Cause.** The reserve of [X23](x23-pause-keeps-wrong-mark.md) ended with the pause, although the mark was the same.

**Fix.** It lasts until a report arrives or the market is settled. While such a mark is stale, closing orders are refused too, because they would realize the wrong profit.

**Test.** `Containment.KeptMarkIsDistrustedUntilAReportReplacesIt`, which shows the fault under version 2. The tester's script passes.

**Cost.** If the feed has ended, the positions of a market that was paused close only by settlement.
