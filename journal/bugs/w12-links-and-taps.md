# W12: the explorer answered a link or search with another block

**Found by** an independent tester (a model). Block 0 also showed 1970 and a proposer, and a tap froze the list of blocks.

**Cause.** A fragment that the strict pattern refused meant "follow the chain". A failed request left the previous answer. After a tap, `:hover` matches until the next one.

**Fix.** Links take the forms that the search box takes, and any other is an error. A new fragment clears the panel, a late reply to an old one is discarded, and a failed request says so.
The genesis has no time or proposer. Touch input never counts as hovering, on the trading page's open orders too.

**Tests.** Two named "W12" in `tests/web/explorer.test.js`, in Chromium. Both fail on release 0.4.0.

**Cost.** None.
