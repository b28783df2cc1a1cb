# B12: one validator could suppress another's report

**Found by** an independent tester (a model), by reading.

**Cause.** A bridge sent no report if any validator's report had its URL and values. With a few such copies no quorum reports, so unbonding and eviction wait forever.

**Fix.** The view names its validator's index, and a bridge compares only that report.

**Tests.** `WatcherTest.AnotherValidatorsCopyOfItsReportDoesNotSuppressIt`.
