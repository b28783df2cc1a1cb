# X72: the failed checks of many accounts stalled a block

**Found by** an independent tester (a model), on the exchange library.

**How it showed.** 20,000 accounts each sent a `fok` order that could not fill against a deep book, and the block took 1.4 s. With `post_only` orders against 125,000 pegs past their limits it took 0.9 s.

**Cause.** A failed check used up to 1,024 of its account's own steps. Matching lowers every account's share once the block has used 4,096 such steps, but checks counted toward no total.

**Fix.** Failed checks have a total of their own, 65,536, after which a check gets the same lower share. The 20,000 checks then visit about 260,000 orders and not 20 million, by arithmetic.
Counting them toward matching's total was rejected: four accounts could then lower every taker's share without paying a fee.

**Test.** `Work.FailedChecksOfManyAccountsVisitABoundedNumberOfOrders`.
