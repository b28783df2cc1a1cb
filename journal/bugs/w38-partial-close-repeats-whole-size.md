# W38: a second press after a partial close sold the whole size again

**Found by** an independent tester (a model). A close of 5 of 10 filled 3, and the next press sold 5 more.

**Cause.** The fix of W5 kept the fields of an unfinished close, the size included.

**Fix.** The size becomes what is left.

**Test.** "W38" in `tests/web/positions_and_tabs.test.js`, in Chromium.

**Cost.** None.
