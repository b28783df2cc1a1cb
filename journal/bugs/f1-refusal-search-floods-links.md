# F1: the search for refusals flooded overloaded links

**Found by** the simulator. After K14's fix, five link tests failed. At twice the capacity, 12,600 orders finished where 36,000 are required, and blocks stopped for over a second.

**Cause.** Every order that expired within 40 blocks of its account's registration was searched for before its drop, also one that left after the client had seen the registration.
Each search downloaded up to 32 updates from every validator. A trace showed up to 5 MB of them in 50 ms, on links that carry 1.2 MB.

**Fix.** Both SDKs record the final height at which an order first leaves. They search only if the account may have been unregistered above it.

**Tests.** `RefusalSearchTest.DownloadsNothingForAnOrderThatFollowedTheRegistration`, "a drop needs a search..." in `sdk-overload.test.js`, and the link tests, which failed without the fix.

**Cost.** Eight bytes per unresolved order.
