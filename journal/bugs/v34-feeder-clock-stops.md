# V34: the feeder fed a frozen price after a suspension

**Found by** a model that read the code. An independent tester (a model) showed the second cause on real programs, with an outage of the validator.

**Cause.** It measured a price's age on a clock that stops while the host is suspended. A price that changed once during any gap in its reads, and then froze, also counted as new.

**Fix.** The feeder uses the nodes' clock ([K12](k12-age-after-suspension.md)). After a gap longer than `max_unchanged_ms`, a changed price without a timestamp is fed from its next change, as after a restart.

**Tests.** `PriceFreshnessTest.AfterASuspensionAPriceCountsFromItsNextChange`, which fails without the rule for gaps, and `SystemClock.IncludesTheTimeForWhichTheHostWasSuspended` for the clock. The tester's script passes. No real host was suspended.

**Second fix.** A tester suspended the feeder between a reply and its check, which hid the gap. A read now counts from the start of its round. `PriceFreshnessTest.AReplyFromBeforeASuspensionDoesNotDateTheNextChange` fails without that.

**Cost.** After such a gap, a live price waits for one more change.
