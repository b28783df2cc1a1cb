# G12: An order executed after a change of leverage had timed out

**Found by.** An independent tester (a model).

**Symptom.** The change expired in the queue during a slow sync.

**Cause.** `PendingSettings` learned only of changes that were sent.

**Fix.** A change that fails before it is sent counts as a failure too.

**Test.** `PendingSettingsTest.AChangeThatWasNeverSentFailsTheWaitingOrdersOfItsMarket`. It uses the new interface, so it was
not run on release 0.4.0. The tester's script cannot set itself up, because it needs an order acknowledged during a sync of 8
s, which gets -1007 since K6.
A copy that does not wait for that reply passes: the change gets -1001 and the order -2010.

**Cost.** None.
