# V46: one wrong price source of three emptied a trader's account

**Found by** an independent tester (a model), on real programs.

**How it showed.** One source was down and one reported 1,000 times the price. The mark went to 500 times the price, and a short at 2x lost all.

**Cause.** The median of two prices was their mean, however far apart they were. With two sources down, `min_source_count = 1`, the default, fed the third alone.

**Fix.** A price needs at least two sources, and a majority, within 1% of the median ([the options](../decisions/price-agreement.md)). The feeder refuses `min_source_count = 1`, a market with one source, and two sources on one host. Lost sources raise two new alerts.

The chain's median over validators does not have the flaw. It picks one report, and needs a quorum, of which the faulty stake is less than half. `RecordsTest.WildReportsFromUnderAThirdKeepTheMarkInTheHonestRange` covers that with one validator silent and one wrong.

**Tests.** The two tests "V46" of `tests/oracle_feeder.test.js` fail with release 0.5.0. `PriceAgreementTest` checks 100,000 random rounds with zero to five right sources and one wrong one. The tester's case passes.

**Cost.** A market whose venues diverge by over 1% goes stale. Older cases that configure one source (C19's) no longer start; their tests in `tests/command-files.test.js` now add two constant sources and require all three.
