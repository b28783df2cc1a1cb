# S13: a proof of completeness showed the observer the reader's addresses

**Found by** an independent tester (a model).

**How it showed.** From its request log alone, an observer singled out the reader's last stealth address of each epoch.

**Cause.** Each epoch's proof of absence started at the height of the reader's last entry, which selects one of the looked-up candidates.

**Fix.** In both SDKs, one function proves whole epochs for every kind of proof, from the epoch's announcement or from the saved height. A random earlier start was rejected: it still excludes most candidates, and repeated runs narrow it.

**Test.** `StatementTest.AProofOfCompletenessRequestsTheSameHeightsForEveryAccount`, and "S13" in `sdk-statement.test.js`.

**Cost.** `--prove-complete` reads every block, about 1.7 GB for each day. An account that traded until the end of each epoch used to need almost none. A state file pays that once.
