# V42: a partial partition stopped prices and deposits while blocks went on

**Found by** an independent tester (a model), who read the code. On real programs, with one validator down and two cut from each other, the mark aged by 19 s in 20 s.

**Cause.** Those two cannot show a low block age, so they say `stalled` ([C34](c34-live-chain-called-stalled.md)). Only a `live` validator reported prices and attested deposits.

**Fix.** A current validator that reaches no quorum also does so for 5 s after each certified result. A newcomer does not, because a report would give it voting stake.

**Tests.** `StoredData.PricesAndDepositsContinueInAPartialPartition` fails without the fix. On real programs the mark stays at most about 2 s old.

**Cost.** If such a chain halts, those validators report for 5 s more.
