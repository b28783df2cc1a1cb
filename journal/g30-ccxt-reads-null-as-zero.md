# G30: ccxt reads unknown quantities in lists as zero (open)

Found by an independent tester (a model).

After a long outage without an observer, order lists have null for unknown quantities. ccxt turns that into 0 filled, or a
cost at the limit price. Failing `openOrders` instead would hide every open order, and there was no time for a better design.
Expected to fail: `tests/gateway/gateway_outage.test.js`, "known issue G30".
