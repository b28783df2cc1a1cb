# G75: lists omitted rows with no error

**Found by** an independent tester (a model). It showed after a restored backup, with a new journal, after a pause, and with a lagging observer.

**Cause.** Five.

| List | Cause | Fix |
|---|---|---|
| `userTrades`, `openAlgoOrders` by id | Only the query of an order knew that a journal can lack an id | All call `resolve_order_id` |
| `allAlgoOrders` | A fired order has no trigger in a snapshot or a statement | It fails for the time of any order that began in a gap |
| `allOrders` | The chain does not record the ids of attached orders | It fails in the market of a gap's entry whose attached orders are unknown or missing |
| `allOrders` by time | An order's time is raised to that of a lower id | The order keeps its start time, and is on the pages of both |
| `fundingRate` | An hour that a lagging node had not reached counted as one without rates | It stays missing, and the nodes are asked again with a backoff |

**Fix.** See the table. Every order of a gap passes `add_order_of_gap`, and `list_missing_ranges` decides from that for all routes. [The decision](../decisions/gateway-lists-after-a-gap.md) has the options.

**Test.** `GapTest.EachListHasEveryRowOrFails` checks each list after each activity in both kinds of gap. Also `CompletenessTest.AnOrderThatIsListedLateCoversTheTimeAtWhichItBegan`, `FundingBackfillTest.AnHourThatALaggingNodeHasNotReachedStaysUnknown` and "G75" in `tests/gateway/gateway_requests.test.js`.

**Cost.** A journal that has recovered a filled order needs one `acknowledgeOutage`, or a later `startTime`, for `allOrders`. The journal's format is 7.
