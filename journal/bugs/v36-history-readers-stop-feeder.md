# V36: readers of public history stopped the price feed

**Found by** an independent tester (a model). With 250 readers on a validator of 40% of stake, marks reached an age of 19.5 s.

**Cause.** Each round of the feeder read the markets from the public listener, whose reply waited behind every queued read of history.

**Fix.** Replies about the state have a thread of their own. The feeder keeps its list of markets, and refreshes it in the background. It drops the list if a post fails, because the validator may return on another chain.

**Tests.** "the feeder posts prices while the public listener does not answer" in `tests/stale_servers.test.js` fails without the fix. The thread has no test of its own. The tester's script passes.

**Cost.** One more thread. A new market is fed up to two rounds later.
