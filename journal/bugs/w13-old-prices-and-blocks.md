# W13: the explorer showed an old price, and an old chain's blocks

**Found by** an independent tester (a model).

**Cause.** The observer read prices only on request, and only from the newest 240 blocks, so a price set between two visits was never seen. The page took an equal chain id for the same chain, but a
devnet made again from the same seed has that id too.

**Fix.** The observer remembers the ranges that it has not read, and reads them from the newest until each market's last price is found. It lists no price that an unread block could have replaced. The page
asks for its newest block again, and replaces its list unless the hash matches. A price's change covers at most the last minute, also after the tab was hidden.

**Tests.** Two named "W13" in `tests/web/explorer.test.js`, in Chromium. One supplies the list of blocks. Both fail on release 0.4.0.

**Cost.** A request reads up to 10,000 headers in place of 240, each once. After a long gap a price appears some requests later.
