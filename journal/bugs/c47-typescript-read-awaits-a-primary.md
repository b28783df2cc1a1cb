# C47: TypeScript reads timed out in a halt with silent validators

**Found by** an independent tester (a model).

**How it showed.** With two of four validators paused, `readAccount` failed from about 12 s into the halt. Release 0.4.0 does the same.

**Cause.** A read waited for the session's link, and in a halt the session spends up to 16 s on each silent validator. [C37](c37-halt-with-unequal-heights.md) had fixed that only in C++.

**Fix.** In a stall a read runs on its witness links alone, without the session's backoff. Its error names the height and age.

**Test.** "C47" in `sdk-reads.test.js`, which timed out without the fix.

**Cost.** None.
