# C58: the TypeScript SDK refused `undefined` fields, and accepted two ineffective requests

**Found by** an independent tester (a model).

**How it showed.** `placeOrder` threw on `reduceOnly: undefined`. An `amendOrder` with neither `price` nor `totalSize`, and `maxSlippageBps` on a limit order, were accepted and had no effect.

**Cause.** `Object.assign` copied `undefined` over the default. The codec checks each field alone, and no check compared fields.

**Fix.** An optional field that is `undefined` gets its default, in `placeOrder` and `cancelOrder`. `null`, and an unknown field of any value, are still refused.
The empty amendment throws, and so does `placeOrder` for a limit order with a nonzero `maxSlippageBps`.

`submitOperation` and `cancelOrder` still accept any `maxSlippageBps`. The first requires every field of the wire format. The second takes an order as it was read, and the C++ SDK gives limit orders the value 500.

**Tests.** The three tests "C58" of `sdk-arguments.test.js` fail without the fix.

**Cost.** A program that reads such a limit order and passes it to `placeOrder` must set `maxSlippageBps: 0`.
