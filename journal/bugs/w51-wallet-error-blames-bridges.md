# W51: a wallet's error stopped the progress of withdrawals

**Found by** an independent tester (a model), before any release had it.

**Cause.** The fix of W40 read the wallet's address before anything else, and a wallet can refuse that with error 4100.

**Fix.** A refusal counts as no address.

**Test.** "W51" in `tests/web/wallet_faults.test.js`, in Chromium.

**Cost.** None.
