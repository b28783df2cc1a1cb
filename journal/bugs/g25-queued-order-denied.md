# G25: A power loss made an acknowledged order look dropped

Found by an independent tester (a model).

Cause: The fix of G16 dropped every queued order at the start, although its `ActionSent` record could be the one that was lost.
Fix: Such an
order stays pending until the lost orders are checked, and keeps its id. Test:
`OrderStoreTest.AQueuedOrderIsDroppedAfterACrashOnlyOnceItCannotExecute`. It fails with the fix taken out. Cost: its outcome
waits 40 blocks.
