# K34: four times the capacity of execution stops all admission (open)

**Found by** the simulator, in the first test at four times the capacity.

**How it showed.** No order was dropped, and clients saw 80-99% of the capacity. But pressure began only after 1.25 s, with about 4 s of work queued.
Validators then refused every action, cancels too, for over 2 s, reported `stalled`, and made 5 blocks a second.

**Cause.** The bound on execution's backlog counts blocks, not their work. The delay cannot end the surge sooner, because a liquidation cascade shows the same delays for
its first 600 ms and must not be refused.

**Not fixed.** A bound in orders needs an estimate of execution's capacity, which small blocks understate, so it would refuse a microburst.
On real hosts the links and verification have so far been full long before execution.

**Test.** `OverloadOfBundles.FourTimesTheCapacityKeepsTheRateAndMostCancels/execution` checks that nothing is dropped, and expects the check of admission to fail.
