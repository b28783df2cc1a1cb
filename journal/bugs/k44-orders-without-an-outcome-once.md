# K44: pre-confirmed orders had no outcome when a load ended (open, not reproduced)

**Found by** running a copy of O11's case on two cores that a cluster of 21 validators also used. Of 10,000 orders, 2,733 were pre-confirmed, and neither final nor dropped when the load ended.

**Cause.** Unknown. That copy failed before its audit, and its data is gone. The chain may only have been slower than the load's drain timeout.
An independent tester (a model) made 18 more attempts on starved cores, and every order had an outcome. So had every order of the [release's checks](../decisions/release-0.6.0-check.md).

**Test.** None, since there is no reproduction. `tuvalo check` reports such an order once the chain is 60 blocks past its expiry.
