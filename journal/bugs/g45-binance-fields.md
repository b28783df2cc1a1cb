# G45: replies lack fields that NautilusTrader requires (open)

**Found by** an independent tester (a model), who read that framework's decoder and did not run it.

**How it shows.** `exchangeInfo` has no `onboardDate`, `underlyingSubType`, `triggerProtect` or `liquidationFee`. The user stream lacks fields too.

**Test.** `tests/gateway/gateway_framework_needs.test.js` is expected to fail for `exchangeInfo`. No fix has been tried.
