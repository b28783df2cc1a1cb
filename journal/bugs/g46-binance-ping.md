# G46: python-binance and Hummingbot need more than changed URLs

**Found by** an independent tester (a model).

**How it showed.** python-binance's default constructor failed on `/api/v3/ping`. By its source, Hummingbot took an unknown outcome for a failure.

**Cause.** The constructor pings the spot API. Hummingbot recognizes -1007, -1021, -2011 and -2013 by Binance's sentences, and the gateway had its own.

**Fix.** `ping` and `time` are also under `/api/v3`. One function appends Binance's sentence to the message of those four codes, so no call site can omit it. Hummingbot also treats an
error in reply to `SUBSCRIBE` as a broken connection, so `@aggTrade` is accepted, and has no events.

**Tests.** `tests/gateway/python_binance.test.js` and `hummingbot.test.js`.
