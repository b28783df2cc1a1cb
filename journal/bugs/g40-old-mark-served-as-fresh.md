# G40: A live gateway served an old mark as fresh

**Found by.** An independent tester (a model).

**Symptom.** With one of four validators reachable, `premiumIndex` gave a mark of 25 s ago, with `isMarkStale` false.

**Cause.** The gateway ignored a failed read of the markets, and the last one never expired. Since C39, such a read can fail on a
live chain.

**Fix.** After 5 s without a read, every mark counts as stale, and `premiumIndex` gets -1001 unless the chain is stalled.

**Test.** `tests/gateway/gateway_markets.test.js`, the second test, which fails without the fix. The tester's script passes.

**Cost.** Such a gateway gives no mark.
