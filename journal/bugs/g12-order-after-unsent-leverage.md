# G12: An order executed after a change of leverage had timed out

**Found by.** An independent tester (a model).

**Symptom.** The change expired in the queue during a slow sync.

**Cause.** `PendingSettings` learned only of changes that were sent.

**Fix.** A change that fails before it is sent counts as a failure too.

**Test.** `PendingSettingsTest.AChangeThatWasNeverSentFailsTheWaitingOrdersOfItsMarket`. That does not cover the call from the
route, so `tests/gateway/gateway_journal.test.js` has "an order does not execute after the change of leverage before it timed
out in the queue". Both fail with the fix taken out. The tester's script cannot set itself up, because it needs an order
acknowledged during a sync of 8 s, which gets -1007 since K6. A copy that does not wait for that reply passes: the change gets
-1001 and the order -2010. No right fix lets the script pass unchanged: that reply has an `orderId`, which only the journal
holds, so it can be neither durable before the sync ends nor later than the timeout of 5 s.

**Cost.** None.
