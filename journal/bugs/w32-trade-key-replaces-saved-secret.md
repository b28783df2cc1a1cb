# W32: Saving a trade-only key overwrote the saved phrase

**Found by.** An independent tester (a model), in Chromium on a devnet.

**Symptom.** A trader who saved a trade-only key under a password lost the browser's encrypted copy of the same account's phrase or key file, and with it the right to withdraw. Opening such a key also counted as a backup of the phrase.

**Cause.** Saved secrets and backup marks were named by the account's id, which both secrets share.

**Fix.** A trade-only key has its own name, which the login shows.

**Test.** `tests/web/pages.test.js`, W32. It failed before the fix.
