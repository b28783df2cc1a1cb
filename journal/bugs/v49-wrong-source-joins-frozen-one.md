# V49: one wrong source took a price back to a frozen source's value

**Found by** an independent tester (a model), with the real feeder and mocks.

**How it showed.** One source of three froze, and the other two moved by 10%. One of those then reported the old price, and the feeder fed it. That took either
a restart of the feeder, or an outage of the frozen source during the move, within 60 s of the freeze.

**Cause.** An outlier has no vote while it repeats its value. But the outliers were kept only in memory, and a source became one only in a round in which it replied.

**Fix.** Each agreed price is compared with every source's latest price, also if the source is down. The outliers are stored in `STATE_FILE.sources`.

Denying a vote to every source that returns or starts far from the last price needs no file. It would leave a quiet or constant market without a price after each real move.

**Tests.** The two tests "V49" of `tests/oracle_feeder.test.js` fail without the fix. `PriceAgreementTest` has the outage too.

**Left.** A source that freezes during its outage, at a value that this process never read, has a vote for 60 s. With a second wrong source that agrees, it outvotes the right one.
