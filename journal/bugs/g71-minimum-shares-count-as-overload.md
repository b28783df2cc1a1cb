# G71: with very many accounts, a healthy disk could count as lagging

**Found by** an independent tester (a model), in a review of [G62](g62-traded-accounts-exhaust-memory.md), and reproduced in the simulator with scaled limits.

**Symptom.** Orders got -1008 during each ordinary archival of their account: 12 of 200, with writes of 100 ms.

**Cause.** An account keeps up to 64 rows of a list before it archives any. Above 7,812 accounts, those rows alone can exceed the fixed overload limit of 500,000, and no archival removes them.

**Fix.** The limit is a quarter above the sum of the accounts' shares. Up to 6,250 accounts it is unchanged.

**Test.** The simulator's `RowsWithinTheMinimumShareAreNoOverload`.
