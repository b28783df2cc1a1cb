# The gateway's rewritten tests, read a second time

An independent tester (a model) compared each test that the archive and the proven reads removed or changed, since `36601c9`, with its successor.

| Earlier test and its promise | Successor | Verdict |
|---|---|---|
| K13: until the account is loaded, seven kinds of request get -1001 | One validator now proves the account, so hiding the others no longer delays the load. The new test polls only `openOrders`, after the gateway is ready | **Lost.** `GatewayScenario.AnAccountThatIsNotLoadedGivesNoAnswer` cuts the links at each stage of a first start, and sends all seven |
| K13: a busy account loads from distant validators | The same test, which now checks the list too | Kept. Neither fails without the hold of updates |
| `APageThatReachesEvicted*`: a list that overflows makes its pages fail | They apply the record of an eviction themselves. `RemovesTheOldestPagesAndKeepsTheirIds` ends at the archive | **Lost** from the overflow to the reply. `RowsThatTheArchiveRemovedAreNotReportedAsAbsent` restores it, and covers G65 |
| `TheNameOfAForgottenOrderStaysTakenUnlessItHadNoEffect`: filled and dropped orders | `KeepsOrdersAndIdsWithoutShowingThem`, `gateway_names.test.js` | Kept |
| The same: an order of unknown acceptance | It is never archived, which `AnOrderStaysInTheStoreWhile...` checks | **Lost** for those that release 0.5.0 evicted. `TheNameOfAnEvictedOrderOfUnknownAcceptanceStaysUncertain` restores it |
| `ForgetsOnlyTheOldestEndedOrders`: open orders stay, and memory is bounded | `ArchivesOnlyTheOldestEndedOrders`, and the simulator's bound on the store | Kept |
| `UsedIdArchiveTest.*` | The tests of the same promises in `RowArchiveTest` | Kept |
| Expected failures G45 and G46 | `nautilus_trader.test.js` and `python_binance.test.js` | Kept, as passing checks |
| `FailedHmacDoesNotAcceptSignatureOfZeros` | The same on a new thread, whose context is not cached | Kept |
| Refusals of `GTD` and `callbackRate` | Both are features now, and other values give the same codes | Kept |

## Faults that gave no wrong answer

All ran on devnets with 4 validators.

| Trial | Result |
|---|---|
| 8 kills under load, twice, with up to 39,700 orders and 16,796 trades | Trades and the paged statement equal `tuvalo history`. Incomes sum to the balance. 450 random pages each time equal the model, and sampled archived names stay taken |
| An archive that is older or deleted, a table file that is cut or deleted, a manifest that is cut | The gateway refuses to start, and names the cause |
| An older journal on a newer archive, with and without pruned updates | Every trade. Every accepted order, or -1007 |
| Release 0.5.0 with 125,000 orders, killed, with and without a checkpoint after its evictions | The 95,000 newest orders and all trades are equal in every field. Evicted ones get -1007, and their names -4116 |
| 4,000 pipelined WebSocket requests, and the user stream of 6,000 orders | One reply each, ids in the order sent, and each order's events in order |
| Candles through a killed observer, a rebuilt index, a halt of 2 minutes and a pause | Equal to the prices of every block |
| A venue that is slow, silent, drips bytes, resets, or sends 6 MB, deep nesting or `null` | The book, or an error that names the cause. Orders took at most 80 ms |
