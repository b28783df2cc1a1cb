# C66: a large account's used ids included those of attached orders

**Found by** an independent tester (a model), who compared the sources of a partial page with those of a complete one.

**Symptom.** For an account with over 128 orders and runs, a read of the used ids named the id of each take-profit and stop-loss attached since the last scheduled heartbeat. The next
complete page dropped them again. The chain never remembers those ids. The gateway takes a used id for an order that exists or existed.

**Cause.** A partial page took its used ids from the block's `OrderAcceptedEvent`s, and attached orders have that event too. Only the open orders had a property test.

**Fix.** The page skips attached orders. For the class, a test merges each block's page as a client does, and compares both lists with the state under random orders of every type.

**Tests.** `ListPagesTest.TheIdOfAnAttachedOrderIsNotListedAsUsed` and `.MergedPagesEqualTheStateUnderRandomOrdersOfEveryType`. Both failed before.
