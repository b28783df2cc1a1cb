# G63: candles lacked prices, and a stream did not close the candle before a halt

**Found by** an independent tester (a model), by reading the code and by comparing candles with every block's prices on a devnet.

| Wrong answer | Cause | Fix |
|---|---|---|
| A gateway that started within an hour streamed that hour with the open, high and low of its own samples, while `klines` had the true ones. So did `@ticker` | Only requests asked the observer | After its start or 3 s without a sample, a market's streams wait for the observer's last day of minutes and week of hours |
| After a halt of 2 minutes, the last candle before it never had an event with `x` true | The stream looked back two intervals | It continues from the last mark that it published |
| The observer's candles lacked a settlement price, which is the market's last mark | That price is not in `oracle_prices` | The index reads `market_states` too |

Without an observer, a candle that the gateway sampled in part still counted as whole. [G66](g66-sampled-candles.md) replaced the sampling.

**Tests.** `tests/gateway/gateway_market_data.test.js`, `CandleStreamsTest.TheLastCandleBeforeAHaltIsClosedAfterIt` and `CandleIndexTest.ASettlementPriceIsTheLastMark`.
