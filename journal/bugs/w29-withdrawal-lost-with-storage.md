# W29: A withdrawal could not be redeemed from another browser

**Found by.** An independent tester (a model), in Chromium on a devnet.

**Symptom.** After the browser's data was cleared, the page had no row and no *Redeem* for a withdrawal. No bridge relays one of at most the fee, so a trader with only a browser could not get it.

**Cause.** Only the browser's record held the withdrawal's id, although the statement has it too.

**Fix.** A click on a withdrawal in the statement adds it to the record. Adding all of them would poll the bridges and the wallet for each withdrawal that the account ever made.

**Test.** `tests/web/wallet_faults.test.js`, W29. It failed before the fix.
