# X61: a busy account with little collateral lost the ids of its slower counter

**Found by** an independent tester (a model), on the exchange library. Release 0.5.0 has it too.

**How it showed.** An account with 100 USD sent 100 orders a second with odd and even ids. It got `client_order_id_too_old` for 4,004 of 80,000 new ids, and with ten counters for 23,794. No id executed twice.

**Cause.** G rises with the recent orders, and R is only at least G. The latest G runs stayed out of the series, so they alone passed R, and gaps between the counters closed.

**Fix.** An account above R keeps at most R / 4 runs out of the series.

| Option | Refused of 80,000, ten counters that skip a tenth of their ids | State |
|---|---|---|
| Before | 33,461 | |
| R of at least 2 G | 7,747 | Up to twice the runs |
| R of at least 3 G | 98 | Up to three times. It broke the bound of `RandomIdsAreRefusedRatherThanForgotten` |
| R / 4 stay out of the series (chosen, with the fix of [X62](x62-full-queue-exhausts-id-search.md)) | 36 | As before |

**Test.** `ClientOrderIds.InterleavedCountersOfABusyAccountWithLittleCollateralKeepTheirIds` fails without the fix.
