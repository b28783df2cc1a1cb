# V61: two sources that froze in a spike outvoted the one that returned from it

**Found by** an independent tester (a model), with the real feeder and mocks, in an attack on the fix of [V52](v52-frozen-sources-outvote-live-one.md).

**How it showed.** Three sources fell from 110 to 100, and two froze there. The third returned to 110, and the feeder went on feeding 100. It was the same if the third was down during the spike.

**Cause.** A source counts against a dissenter if the dissenter had its price in the round before that source's last change. Nothing recorded that the dissenter had left that price in between.

**Fix.** The record of a dissenter's price is deleted when it moves by more than `max_deviation_bps`, or fails.

**Test.** "V61" of `tests/oracle_feeder.test.js` fails without the fix. A random walk with freezes, outages and restarts of the feeder then fed 1,018 prices in 1,699 rounds, none of them wrong.
