# C82: a leader's newest batch executed first in its block

**Found by** an independent tester (a model), who compared each sequenced cancel of a load history with the orders sent over 1 ms after it was sequenced. The audit does not check arrival ranks, since nobody but the leader knows them.

**How it showed.** On 2 starved cores, an order sent 8 ms after 62 cancels were sequenced had position 0 of their block. Four such blocks appeared in 16 runs, each on 2 cores with faults, and none in 300 blocks at 30,000 orders/s on 8 cores.
The priority of a resting order's cancel was not affected, because it precedes its whole block anyway.

**Cause.** The promise tracker learns of a batch from a lane command, which runs in a later task. If the task that builds the block ran between the two, the leader's own lane held a batch that the tracker had not seen.
The tracker takes such a batch for one from before a restart, and gives it the oldest arrival time. So orders that came after the cutoff were ranked first instead of deferred. A temporary log line showed an unseen batch in the round of an inversion.
Other lanes are not affected: their batches need witnesses, which the same command registers.

**Fix.** The leader runs the lanes' commands before it selects tips and ranks orders. Ranking an unseen batch last was not chosen: after a restart of every validator, no leader would take the recovered batches of another lane.

**Test.** `PriorityTest.ALeadersNewestBatchDoesNotPrecedeSequencedOrdersOfItsBlock` counted 185 overtaken cancels before the fix. At 100 orders/s for each validator it counted none, whatever the pauses.
