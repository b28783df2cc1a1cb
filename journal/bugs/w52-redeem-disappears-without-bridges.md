# W52: Redeem disappeared when the bridges stopped

**Found by** an independent tester (a model), before any release had it.

**Cause.** The fix of W41 discarded the last report, with its call, when no bridge answered.

**Fix.** The report stays, and only the label says "Unknown".

**Test.** "W52" in `tests/web/wallet_faults.test.js`, in Chromium.

**Cost.** None.
