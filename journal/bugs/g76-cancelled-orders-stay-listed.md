# G76: cancelled orders stayed listed after the barrier

**Found by** an independent tester (a model). 21,808 of 30,000 did.

**Cause.** A busy block defers the events of a cancel-all, and the store ended an order only by its event.

**Fix.** The outcome of the gateway's own cancel-all ends the orders in its scope, at its position among the update's events. The deferred events then change nothing.
Holding reads until the events arrive was the alternative, but a halt in between would fail them all.

**Test.** `OrderIdentityTest.ACancelAllEndsItsOrdersBeforeTheirDeferredEvents`.

**Cost.** A cancel-all visits the account's open orders.

**Remainder (G90).** An update does not show another client's cancel-all, a dead-man switch or a liquidation whose events are deferred, so those orders stay listed for a few blocks.
If the gateway's own cancel-all falls in those blocks, they get its reason. A fix needs an event of the chain. `OrderIdentityTest.KnownIssueG90` shows it.
