# G22: A restart took back a candle

**Found by.** An independent tester (a model).

**Symptom.** The open, high and low of the last minute were lost.

**Cause.** A minute was written only when the next began.

**Fix.** Each change of the current candle is written.

**Test.** `MarketHistoryRecordsTest.RestoreTheOpenMinute`, which fails with the fix taken out. The tester's script passes.

**Cost.** Up to two small records per market and second.
