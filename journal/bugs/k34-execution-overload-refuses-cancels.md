# K34: four times the capacity of execution stopped all admission

**Found by** the simulator, in the first test at four times the capacity.

**How it showed.** No order was dropped, and clients saw 80-99% of the capacity. But pressure began only after 1.25 s, with about 4 s of work queued.
Validators then refused every action, cancels too, for over 2 s, reported `stalled`, and made 5 blocks a second.

**Cause.** The bound on execution's backlog counted blocks, not their work. The delay cannot end the surge sooner, because a liquidation cascade shows the same delays for
its first 600 ms and must not be refused.

**Fix.** A [window](../decisions/one-window.md) of unexecuted orders replaces both rules. It needs no estimate of the capacity to absorb a microburst, because it keeps every order that came before
the lane was late. From 3 s into the load, validators now admit and execute 1.00 of the capacity in 20 blocks a second. The longest gap of the run is 60 ms, and 7% of the refusals are cancels.

**Test.** `OverloadOfBundles.FourTimesTheCapacityKeepsTheRateAndMostCancels/execution`.
