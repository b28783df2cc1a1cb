# W41: the progress of deposits and withdrawals was guessed

**Found by** an independent tester (a model). With no bridge, a paid withdrawal was "1 of 4". A deposit that was rejected after a reload kept its row. A change of network froze an approval for 3 minutes.

**Cause.** No answer counted as status 404. A wallet's answer goes only to the page that asked. The wait for a receipt did not check the chain.

**Fix.** The page tries each bridge, and says "Unknown" if none answers. An interrupted deposit has a note for an hour, and a row only once its log appears. The wait ends when the chain changes.

**Test.** Two named "W41" in `tests/web/wallet_faults.test.js`, in Chromium.

**Cost.** None.
