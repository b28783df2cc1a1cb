# X43: an announced settlement price let anyone take the insurance fund

**Found by** an independent tester (a model). The mark drifted 20% from a voted settlement price. Two accounts opened opposite positions, and withdrew 41,971 USD of 20,000 deposited.

**Cause.** The market traded normally throughout the governance delay, although one side was certain to be bankrupt at its end.

**Fix.** From version 3, a settlement with a price delists its market in the next block. That alone leaves positions that were opened at the first public vote, whose winning side could withdraw its
profit before the settlement took it back. So a position in a delisted market has the reserve of a paused one.

**Tests.** `AnnouncedSettlement.*`, beside `Version2AnnouncedSettlement.LeavesItsMarketTrading`, and
`Containment.ProfitInADelistedMarketStaysUntilThePositionCloses`, which shows the fault under version 2. The tester's script passes.

**Cost.** Such a market takes only closing orders without notice. Unrealized profit in any delisted market backs nothing.
