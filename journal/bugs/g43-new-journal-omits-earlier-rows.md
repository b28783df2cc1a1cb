# G43: A new journal gave a part of the history as the whole

**Found by.** An independent tester (a model). The other cases below by a model that read every list route.

**Symptom.** With a new or deleted journal, `userTrades` and `income` returned 1 of 4 rows, and no error.

**Cause.** Completeness was the default: a list failed only if a gap had been recorded, and one was recorded only after a
delivered height. The same default hid more:

| Missing rows | Lists |
|---|---|
| Those from before the journal, also in journals that releases up to 0.5.0 began | All of the account |
| Those evicted past 100,000 trades, 200,000 incomes or 100,000 ended orders | All of the account |
| Liquidations in a gap that no statement has filled | `allOrders` |
| Orders of a gap whose ids the chain has forgotten | `allOrders`, `allAlgoOrders` |
| Recovered orders, which are listed at a later time than the `endTime` that should include them | The order lists |
| Hours that the backfill has not reached, and intervals without a sample | `fundingRate`, the candles |

**Fix.** Every journal gets one `EarlierHistoryMissed` record, which makes the heights before its first load an ordinary gap, so
the statement fills it. Each eviction extends a range per kind of row and market. `gateway/completeness.cpp` is the one place that
compares a page with these ranges. [The decision](../decisions/gateway-list-completeness.md) has the other designs.

**Tests.** `tests/gateway/gateway_new_journal.test.js`, whose three tests fail on release 0.5.0, and `CompletenessTest`. The tester's script
passes, also with `FIRST_START=1`.

**Cost.** A gateway without an observer answers -1007 to a list that reaches back before its first start, until `acknowledgeOutage`.
An account that had placed no order by then is spared, except for `income`, which lacks the deposit. The first start reads the statement.
