# G78: four fields were wrong

**Found by** an independent tester (a model). They showed in orders and in `premiumIndex`.

**Cause.** Four.

| Field | Cause | Fix |
|---|---|---|
| `UNKNOWN` for an open order | The refusal of a duplicate was applied before the same block's acceptance | It is applied after the events |
| A recovered peg's price | A maker's fill price was taken as the limit | Null, unless the order is known to have no peg |
| A fired stop's quantity | It stayed 0 until a fill | The position's size when it fires |
| `estimatedSettlePrice` | A market's status lacks the announced price | `"NaN"` unless the market is `trading` |

**Fix.** See the table.

**Test.** `OrderIdentityTest.ADuplicateOfAnOrderOfTheSameBlockIsNeverUnknown` and `AFiredStopOfAWholePositionHasItsSize`, `OutageTest.ACompletingFillShowsThatARestingOrderFilled`, and "G78" in `tests/gateway/gateway_requests.test.js`.

**Cost.** Every order that is known only from its fills has a null `price`.
