# X38: a bankrupt account's stop moved its deficit to an unmoved market

**Found by** an independent tester (a model). A stop sold a gapped position below its bankruptcy price. A short in another market, whose mark never moved, fell from 10,000 to 2,275 USD.

**Cause.** A fill only had to keep E/MM. It turned the loss into cash, which no position's loss explained, and such a rest was split by margin without any bound. [X25](x25-unpaid-deficit-charges-unmoved-market.md),
[X39](x39-bankrupt-winner-realizes-profit.md) and [X40](x40-closed-loss-falls-on-paused-market.md) are other paths to that split.

**Fix.** The split by margin is gone from version 3: what no loss explains is written off. Each holder's price is also bounded by the market's recent move or its own profit, whatever led to the deficit.
So that a stop causes no write-off, a bankrupt cross group's fill must repay as much of the deficit as the closed lots have lost.

**Tests.** `Deficit.StopOfABankruptGroupFillsOnlyWithinItsBankruptcyPrice` and `RandomGaps.ChargeNoHolderMoreThanItsMarketMoved` failed before the change. `Promises.*` checks the bound after every block, and finds
it broken under version 2. The tester's script passes. `StopLeavesNoDeficitBehindAPausedPosition` covers a further lead of that tester.

**Cost.** The fund, or bad debt, bears what bystanders bore. Such a stop ends with `insufficient_margin`, and the liquidation closes its position.
