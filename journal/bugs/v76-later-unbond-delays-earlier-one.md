# V76: with a bridge, each unbond delayed all earlier ones

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** An operator unbonded 100 USD, and then 1 USD every few seconds. None of it started to unbond.

**Cause.** Requests that have not started share one entry, which started only once none of it counted in a set that the contract may trust.

**Fix.** From version 5, the part that no longer counts starts, and the rest stays in an entry of its own.

**Test.** `BridgeLedgerTest.ALaterUnbondDoesNotDelayAnEarlierOne`.
