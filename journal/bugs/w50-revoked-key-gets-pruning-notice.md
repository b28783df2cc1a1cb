# W50: a revoked key got the notice of pruned updates

**Found by** an independent tester (a model), in the fix of W37. The page also showed the open orders as unknown.

**Cause.** The page skipped updates whenever the SDK closed itself, which it also does for a revoked key and a newer protocol version.

**Fix.** The SDK says whether updates were pruned, and the page skips only then. Otherwise it keeps its height and connects again.

**Test.** "W50" in `tests/web/positions_and_tabs.test.js`, in Chromium.

**Cost.** None.
