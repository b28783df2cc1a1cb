# V66: one source with huge timestamps stalled the feeder

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** Timestamps of 8 MB, one market at a time, grew the state file to 458 MiB. Writing it stopped all prices.

**Cause.** A price and its timestamp are kept as text for each market and source, with no limit.

**Fix.** Reading a row refuses a price or timestamp that is an array, an object or over 128 bytes, so nothing behind it sees one.

**Test.** `PriceReplyTest.APriceOrTimestampOfUnboundedSizeIsRefused`.
