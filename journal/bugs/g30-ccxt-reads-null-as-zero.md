# G30: ccxt read unknown quantities in lists as zero

**Found by.** An independent tester (a model).

**Symptom.** After a long outage without an observer, ccxt showed 0 filled for an order that had filled, and a cost at the limit
price.

**Cause.** Lists had null for unknown values. ccxt replaces a null `executedQty` with 0, and computes a null cost.

**Fix.** A page with an unknown filled size gets -1007, and omits that order after `acknowledgeOutage`. Failing `openOrders`
would hide every open order, but an open order's filled size is known. Its unknown cost and average price are `"NaN"`, which
ccxt gives as `undefined`. `forceOrders` lacked the outage's liquidations without an error, and gets -1007 too.

**Test.** `tests/gateway/gateway_outage.test.js`, the first two tests.

**Cost.** A client whose decimal type has no NaN fails to parse such a row.

**Without the fix.** Without the gate on pages, with null for `"NaN"`, and without the gate on `forceOrders`, the tests fail. The first test
missed the first of these, because G32's gate gave the same code, so it checks the message too.
