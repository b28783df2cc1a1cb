# V44: a frozen first price was fed if its timestamp lay in the future

**Found by** an independent tester (a model), on real programs. With a constant price and a constant RFC 3339 timestamp 5 h ahead, `oracle-feeder --once` set the mark. Release 0.4.0 does so too.

**Cause.** RFC 3339 text was clamped to the present, which gave age 0. A number up to an hour ahead was trusted as well.

**Fix.** In either format, a timestamp ahead by more than `max_unchanged_ms` or an hour does not date the price, which is fed from its next change.

**Test.** `PriceFreshnessTest.AFirstPriceWithAFutureTimestampCountsFromItsFirstChange` failed without the fix. The tester's script passes.

**Cost.** The first price of a source whose clock is that far ahead waits for one change.

**Second fix.** A model that read the code saw that a timestamp less than `max_unchanged_ms` ahead still dated the price. With a constant timestamp 30 s ahead, `--once` of release 0.5.0 fed a frozen price. Now no future timestamp dates a price, not even after its time has come. The same test has that case, and `AFutureTimestampDoesNotDateAPriceOnceItsTimeHasCome` the rest.
