# X11: a position of 10 USD set the funding rate

**Found by** an independent tester (a model). A reduce-only bid of 20,000 USD, of which 10 could fill, raised the rate 200 times.

**Cause.** The impact price added up the sizes of resting orders. It also counted orders whose owners lacked the margin, or that lay outside the price band.

**Fix.** In version 3 the sample fills each order on a copy of its owner's ledger, with the checks of a real fill, and stops at the price band.

**Tests.** `Containment.FundingCountsReduceOnlyOrdersUpToThePosition` and `FundingOmitsOrdersThatLackMargin`, which show the old result under version 2. The tester's script passes.

**Cost.** A sample values the owners of up to 4,096 orders per market, every 5 s, where the book is better than the mark. This was not measured.
