# X50: funding was sampled at predictable instants

**Found by** an independent tester (a model), on real programs.

**How it showed.** Bids that rested for 250 ms around each 5 s sample gave 17 times the time-weighted rate.

**Cause.** `update_funding` measured the premium only in the first block of every 5 s.

**Fix.** Every block measures it, from the orders that rested through that block, and weights it by the block's duration ([the options](../decisions/time-weighted-funding.md)).

**Tests.** The six tests of `Premium` in `exchange/funding_test.cpp` fail on the old rule. `EveryInstantCountsTheSame` got 2,434,114 ppb there, where the time-weighted rate is 62,500.
