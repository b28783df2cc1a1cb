# W30: An order had wrong fill totals after skipped updates

**Found by.** An independent tester (a model), in Chromium on a devnet.

**Symptom.** After an absence longer than validators keep updates, a filled order of 0.020 was listed with 0.000 filled and no fee. A later cancel would also have changed its status from *Unknown* to *Cancelled*, with those totals.

**Cause.** The record marked the status as unknown, but went on summing and showing the fills that it had seen.

**Fix.** No event changes such an order any more, and its filled size, average and fee are shown as `?`. *Open orders* and the statement have the true figures.

**Test.** `tests/web/ticket.test.js`, "after an absence longer than validators keep updates". It failed before the fix.
