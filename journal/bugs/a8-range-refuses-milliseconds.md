# A8: `history --from` refused the statement's own times

**Found by** an independent tester (a model), on a devnet.

**How it showed.** `2027-01-10 05:39:57.314`, as in the column `time_utc`, was "neither a date nor a time". So was the output of JavaScript's `toISOString()`.

**Fix.** A time may have a fraction, and then names one millisecond.

**Test.** `Format.ADateRangeIncludesBothDaysAndRefusesAmbiguousDates`.
