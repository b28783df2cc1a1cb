# W9: the explorer's rates and statuses spanned a halt

**Found by** an independent tester (a model). For 12 s after a halt it showed 31 orders/s for 200, and a dead validator as "Proposing".

**Cause.** Both came from the last 240 blocks, whatever lay between them.

**Fix.** They use only the blocks since the last gap that the observer would call a stall. A validator that does not answer the observer is "No reply" on a live chain too.

**Test.** "W9" in `tests/web/explorer.test.js`, in Chromium. It supplies the list of blocks, so that the rates are exact. It fails on release 0.4.0.

**Cost.** While a page is open, the observer asks its upstreams for their status on a live chain too, at most once a second.
