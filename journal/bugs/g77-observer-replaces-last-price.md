# G77: an observer replaced the verified last price

**Found by** an independent tester (a model). It halved its prices, and claimed a later block than the gateway had.

**Cause.** `join_earlier` returned the observer's series if that reached further, and a page that the gateway could not answer was taken from the observer whole.

**Fix.** The observer supplies only candles that open before the gateway's own series, and a whole page only if it ends before that series and has no unfinished candle.

**Test.** `CandleSeriesTest.AnEarlierSeriesThatReachesFurtherReplacesNoPrice`.

**Cost.** While the gateway reads no blocks, the current candle gets -1001, although an observer has it.
