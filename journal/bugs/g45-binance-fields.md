# G45: replies lack fields that NautilusTrader requires

**Found by** an independent tester (a model), who read that framework's decoder and did not run it.

**How it showed.** `exchangeInfo` had no `onboardDate`, `underlyingSubType`, `triggerProtect` or `liquidationFee`. `ORDER_TRADE_UPDATE` had no `b`, `a`, `si` or `ss`, and
`ACCOUNT_UPDATE` no `cr`. The decoder rejects a whole message that lacks one.

**Cause.** The replies had been written for ccxt, which takes every field as optional.

**Fix.** The fields are there. `b`, `a` and `cr` are amounts that the gateway does not have, so they are `"NaN"`: the decoder needs only a string, and `"0"` would be a wrong answer.
Reading the source again showed two more causes. Older versions require `settlePlan`. And the provider builds a price from `maxPrice`, which was 70 billion, and skips an instrument
whose price is out of range, so the listed maximums are now 9 billion at most.

**Test.** `tests/gateway/nautilus_trader.test.js`.
