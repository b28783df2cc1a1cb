# V52: two frozen sources outvote a live one for up to 60 s

**Open. Found by** an independent tester (a model), with the real feeder and mocks.

**How it showed.** Two sources of three froze at 100, and the third moved to 110. The feeder fed 100 and reported the live source as the outlier. After 60 s it fed no price.
A source that freezes during its outage, at a value that the feeder never read, also votes for that long ([V49](v49-wrong-source-joins-frozen-one.md)).

**Cause.** An unchanged price counts as fresh for `max_unchanged_ms`, because a quiet market also repeats its price. Until then a frozen source has a full vote.

**Tests.** The two tests "known issue V52" of `tests/oracle_feeder.test.js` assert that the check for the live price, or for none, fails.
