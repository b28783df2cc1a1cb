# G41: `availableBalance` counted collateral that a paused position holds

**Found by.** An independent tester (a model).

**Symptom.** It said 9,247 USD, and an order that needed 50 USD was refused.

**Cause.** It was equity minus initial margin. Since X44, new orders must also leave the notional and the reserve of a position
without a fresh mark, and an account's view has neither.

**Fix.** From version 3, with a cross position in a stale, paused or delisted market, it is the withdrawable amount, which excludes
both.

**Test.** `tests/gateway/gateway_markets.test.js`, the first test, which fails without the fix. The tester's script passes.

**Cost.** In that state it can be lower than what orders may use, because withdrawals have further limits. The reserve for another
account's pending bankruptcy is not deducted.

**Later.** The engine's view has the amount, and the guess is deleted ([G44](g44-unrealized-profit-ignores-funding.md)).
