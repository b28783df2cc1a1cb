# C35: a C++ wait without a time limit failed at once

**Found by** an independent tester (a model).

**How it showed.** `wait_until_final(Duration::max())` returned a timeout at once. So did `synchronize` and `connect_timeout`.

**Cause.** The deadline overflowed, as in [C30](c30-infinite-wait.md).

**Fix.** Timeouts are limited to 100 years.

**Test.** `TraderTimeoutTest.TheLongestDurationWaits`, which fails without the fix. The tester's script showed the failure without the fix, and passes.

**Cost.** None.
