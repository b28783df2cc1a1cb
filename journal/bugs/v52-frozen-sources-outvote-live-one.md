# V52: two frozen sources outvoted a live one for up to 60 s

**Found by** an independent tester (a model), with the real feeder and mocks.

**How it showed.** Two sources of three froze at 100, and the third moved to 110. The feeder fed 100 and reported the live source as the outlier. After 60 s it fed no price.
A source that froze during its outage, at a value that the feeder never read, also voted for that long ([V49](v49-wrong-source-joins-frozen-one.md)).

**Cause.** An unchanged price counts as fresh for `max_unchanged_ms`, because a quiet market also repeats its price. Until then a frozen source had a full vote.

**Fix.** A source counts against a dissenter only if it changed, between two consecutive rounds, after the dissenter had taken its price. The dissenter's price counts as
the same while it stays within `max_deviation_bps`.

| Option | Result |
|---|---|
| A shorter `max_unchanged_ms` | The wrong price lasts less long, and quiet markets lose theirs |
| The majority must have changed since the dissenter's last change | A wrong source that ticks in every round vetoes every round in which one other source is quiet |
| A change in the round of the dissenter's move counts | Sources that freeze in that round still outvote it |
| Chosen | A wrong source that jumps withholds the price until two others change. No rule can tell that from two frozen sources |

**Tests.** The two tests "V52" of `tests/oracle_feeder.test.js` require no price in any round of the disagreement. Four tests of `PriceAgreementTest` cover the rule's edges.
