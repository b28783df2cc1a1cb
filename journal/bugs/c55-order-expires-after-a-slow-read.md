# C55: a cancel expires after a large read on a slow link (open)

**Found by** an independent tester (a model).

**How it showed.** With 9,000 open orders, `order cancel` was dropped in 5 of 10 runs at 1 Mbit/s, in 2 of 10 at 2 Mbit/s, and never without a limit. The error is true. In release 0.4.0 the read itself failed.

**Cause.** Not traced on real programs. Results wait behind the snapshot, so the newest verified height is seconds old when the command signs, and an expiry is at most 40 blocks above it.

**Fix.** None was tried. After a slow read, the client could wait for the answer to a new status request before it signs.

**Test.** `SlowLinkTest.KnownIssueC55AnOrderThatFollowsASlowReadExpires` is expected to fail.

**Cost.** None.
