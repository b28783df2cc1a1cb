# X51: a reversal cancelled the stop of the new position

**Found by** an independent tester (a model), through the gateway.

**How it showed.** A bot that was short placed a reversing buy and the stop-loss of the coming long. The fill cancelled the stop. Likewise, a take-profit that was placed before its entry fired without a position and was lost.

**Cause.** The end of a position cancelled every reduce-only order of the market, whatever its side. A trigger order fired whether or not it had anything to close.

**Fix.** The end of a position cancels only the side that closed it, and a reduce-only trigger order is dormant until it has a position. Ten more ways to lose a stop are closed with it ([the list](../decisions/protective-orders.md)).

**Tests.** All 17 tests of `exchange/protective_order_test.cpp` fail on the old rules. `tests/gateway/gateway_protective_orders.test.js` follows a remainder through the gateway.
