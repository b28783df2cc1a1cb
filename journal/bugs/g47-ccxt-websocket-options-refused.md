# G47: ccxt's WebSocket methods failed with their documented options

**Found by** an independent tester (a model), with unmodified ccxt. No release had the bug: the fix of [C56](c56-unknown-fields-ignored.md) caused it.

**How it showed.** `createOrderWs` with `stopLossPrice`, `postOnly` or `clientOrderId` got -1103, so a bot that worked with release 0.5.0 could place no stop-loss.

**Cause.** ccxt translates each option to a Binance parameter. Its REST `createOrder` then omits the option, but its WebSocket methods send both. Some reads also send
`useV2` and `type`, which only select the endpoint.

**Fix.** The gateway accepts such an option only where the other parameters already have its effect. `postOnly=true` without `timeInForce=GTX` is still refused, as is a
`stopLossPrice` that is not the order's own trigger. Removing the options in `examples/ccxt/connect.js` would not reach the copies that bots have.

**Tests.** `tests/gateway/ccxt_websocket_options.test.js`. The first two tests fail without the fix. The third checks the refusals.
