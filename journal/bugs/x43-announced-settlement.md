# X43: an announced settlement price let anyone take the insurance fund

**Found by** an independent tester (a model). The mark drifted 20% from a voted settlement price. Two accounts opened opposite positions, and withdrew 41,971 USD of 20,000 deposited.

**Cause.** The market traded normally throughout the governance delay, although one side was certain to be bankrupt at its end.

**Fix.** From version 3, a settlement with a price delists its market in the next block. That alone leaves positions that were opened at the first public vote, whose winning side could withdraw its
profit before the settlement took it back. Reserving profit in every delisted market was tried first, and a second tester showed that a loser could still withdraw the collateral for its loss. So the
delisting carries the price, and each position reserves its loss from the mark to that price.

**Tests.** `AnnouncedSettlement.*`, beside `Version2AnnouncedSettlement.LeavesItsMarketTrading`, and
`Deficit.LossAtAnAnnouncedSettlementPriceCannotBeWithdrawn`. Both testers' scripts pass.

**Cost.** Such a market takes only closing orders without notice.
