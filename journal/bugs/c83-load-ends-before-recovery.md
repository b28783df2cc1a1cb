# C83: the load generator ended while its clients fetched updates

**Found by** a developer (a model), and traced by an independent tester (a model).

**How it showed.** After a cascade far over capacity with 40,000 traders, `tuvalo check` reported 35 times "P3 violated: trader N never got its update of height 331". The run had ended at height 426.

**Cause.** `tuvalo load` ended at most 1 s after its last outcome. A client that has moved fetches the updates that hold outcomes first, and those of idle accounts later. The audit excuses only a run's last 60 blocks.
In two runs with kills on 2 cores, temporary log lines counted 8,165 and 18,287 accounts that were still fetching when the generator would have ended. They were complete 49 and 19 blocks later, and both audits passed.

The message itself was not reproduced, in 7 overloaded runs of the unchanged generator. Two of those went on at 100 orders/s for 37 s after the overload. No run lost an update or left an order unresolved.

**Fix.** Once every order is resolved, the generator waits up to `--drain-timeout` until each client has a validator and has fetched its accounts' updates. It says so if that time passes.

**Test.** `SenderTest.AnAccountIsMissingUpdatesFromADisconnectionUntilTheyAreDelivered` covers the condition. No test forces the wait in a real run, because that needs a race with the run's end.
