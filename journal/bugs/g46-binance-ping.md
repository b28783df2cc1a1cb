# G46: python-binance and Hummingbot need more than changed URLs (open)

**Found by** an independent tester (a model).

**How it shows.** python-binance's default constructor fails on `/api/v3/ping`. By its source, Hummingbot matches Binance's error texts, and would take an unknown outcome for a failure.

**Test.** `tests/gateway/gateway_framework_needs.test.js` is expected to fail for the ping. No fix has been tried.
