# W53: a deposit that was confirmed after a reload vanished

**Found by** an independent tester (a model), before any release had it.

**Cause.** The fix of W41 deleted an interrupted deposit after 10 minutes, but looks for its log only while the dialog is open.

**Fix.** It is deleted only when a lookup after an hour finds no log.

**Test.** "W53" in `tests/web/wallet_faults.test.js`, in Chromium.

**Cost.** None.
