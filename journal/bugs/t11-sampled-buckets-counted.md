# T11: a test counted random samples as the account's buckets

**Found by** a CI run: `StatementTest.ResumesFromAFileAfterAnyInterruption` counted 10 buckets against a limit of 8. It failed in 2 of 1,800 runs.

**Cause.** The test was wrong, and the product is right. The test checks that a resumed statement requests few buckets. The client also requests
random buckets, to check the observer's output count. To separate the two, the test summed each bucket's requests over 16 repetitions and divided by 16,
which assumes that a sample rarely contains a given bucket. But the resumed epoch has only 8 buckets. The first sample takes 2 of them, and the second, when needed, all 8.
Over 1,200 seeds, each bucket was sampled in 0.57 of the repetitions. The account makes 7 requests (buckets 0, 1, 6 and 7, the last three in both windows) on every seed.
So two buckets that were sampled 16 times or more gave 9.

Two guesses were wrong. No prefix of the account is sent more often than the protocol says, and the interruptions, whose position does vary with
the samples, always end in the same saved statement.

**Fix.** The test now takes the multiset intersection of 64 repetitions, with the same limit of 8. The account's requests are in every repetition, so all of them count.
A sample adds to the count with a probability under 8 × 0.6^64, or 10^-13. The test also asserts now that no request names an epoch before the saved one.
