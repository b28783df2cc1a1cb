# G70: a gateway served an observer's candles across a gap as complete

**Found by** an independent tester (a model), in a review of [G66](g66-sampled-candles.md), and reproduced on real processes.

**Symptom.** An observer lost its tag index and started again from a later checkpoint. Its candle index kept the candles from before, so the prices between the two starts were missing.
The gateway served those minutes without them: a candle with a true high of 101,000 had 100,000.

**Cause.** An observer that lacked height 1 did not say from which time it had every price. The gateway took the end of the market's oldest candle for that time.
By the same inference, the first minute of a market that was listed after the observer's start counted as partial.

| Option | Result |
|---|---|
| Erase the candle index when its first height rises | Not built: it deletes correct candles, and the inference stays |
| **The observer states `first_time_ms`** | Chosen. It follows from the indexed range's first block, so no stored format changes. The gateway sends one request instead of three |

**Test.** `tests/gateway/gateway_long_chain.test.js`, on a chain above 6,144 blocks. It also asserts the -1007 of a gateway without an observer, which no test of real processes had required since G66, and joins a complete observer's candles.
