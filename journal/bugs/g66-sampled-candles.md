# G66: a candle or a 24-hour ticker that lacked prices was served as whole

**Found by** an independent tester (a model), with [G63](g63-streamed-candles-are-partial.md).

**Symptom.** Without an observer, a gateway that started, paused or reconnected within an interval served that interval's open, high and low from its own samples.

**Cause.** Candles were built from the client's pushes of the markets, and nothing recorded which blocks they included. A validator pushes at most every 100 ms, so even a gateway that
never stopped could miss a price that lasted one block.

| Option | Result |
|---|---|
| Record the gaps between samples, and refuse a candle that overlaps one | Not built: every second block is a gap |
| Serve only an observer's candles | Not built: a gateway without one would have none, and each stream would poll the observer |
| Push every block's prices to clients | Not built: a change of the protocol, whose cost every light client would pay |
| **Read every block's public result by height** | Chosen. A range of heights has no gap, and a pause or a restart only delays the reads |

**Fix.** The sampling is deleted. `PriceFollower` reads the results four times a second, once something needs a candle, and checks one certificate and the hashes of each reply. `MarketHistory` holds one
range of consecutive blocks, and discards its candles when a record does not continue it, so the sampled candles of an earlier release are never served. Every reply and event comes from a `CandleSeries`, which knows
its range. An observer's candles count only if they reach the gateway's first block, or the newest mark. Before, they could be a minute behind.

**Cost.** A gateway that uses candles downloads every block's result, without outputs. A request waits for the next read, up to 250 ms. Without an observer, `ticker/24hr` gets -1007 for the first day.

**Tests.** `CandleSeriesTest.*` compares 20,000 pages of two arbitrary ranges with the true candles. `CandleStreamsTest.*`, `MarketHistoryTest.*`, `PriceFollowerTest.*`, and G66 in
`tests/gateway/gateway_market_data.test.js`, with a late start, a pause and a kill.
