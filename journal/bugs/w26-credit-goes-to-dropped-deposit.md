# W26: A deposit that never happened was shown as credited

**Found by.** An independent tester (a model), in Chromium on a devnet.

**Symptom.** A wallet dropped a deposit of 50 USD, and the trader repeated it. The dropped one became *Credited*, and the real one stayed at *the validators are crediting it* for good, as if 50 USD more were due.
A successful transaction without a deposit, as a smart account can send, went to *3 of 4*. A wallet that changed its network or account left a row at *waiting for your wallet*. A cancelled approval counted as confirmed.

**Cause.** The page took something weaker than the contract's `Deposited` log as evidence: an equal amount, or a receipt's status. The receipt of a replaced transaction is that of its replacement.

**Fix.** Only the log advances a deposit. A credit gets its own row, and merges into an earlier deposit of that amount once that one's log has been seen. A transaction that the node does not know is *Not found*.
Errors that prove that nothing was sent remove the row.

The deposit's id in the chain's event would make the match exact. It was not added: the frozen versions emit the same event, and the page would still need the log to learn the id. Without it,
someone else's equal deposit can mark an included one as credited early. The second credit then gets its own row, so the total is right.

**Test.** `tests/web/wallet_faults.test.js`, the four tests named W26. All failed before the fix.
