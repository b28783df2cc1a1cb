# X13: a stall lost the order of arrival

**Found by** an independent tester (a model). After a pause of 350 ms, a pre-confirmed cancel lost to an order sent 50 ms later, in the promised block.

**Cause.** A rank was one byte, in steps of 0.5 ms back from the cutoff. Everything older than 127 ms had rank 0.

**Fix.** If any order is that old, the leader ranks only the intervals that hold an order. That is the leader's own choice, so it also helps chains of version 2. Under load a stall fills
more than 255 intervals, and version 2 then merges neighbours evenly. Version 3 has ranks of two bytes.

**Failed attempt.** Two bytes for every rank. A proposal has about one run per order, so it grew by half. On overloaded links the simulator then saved 35,400-38,400 orders where its test
needs 36,000, and 2 of 6 seeds failed. Now a list is wide only if it must be, and the same seeds save 36,500-38,200.

**Tests.** `PromiseTrackerTest.RanksKeepTheOrderOfArrivalThroughAStall` and `OrderSequencer.SortsRanksOfMoreThanOneByte`. The tester's script passes: 0 of 40.

**Cost.** Two bytes per block, a change of the block format in version 3, and a sort in a leader that has stalled.
