# G80: after validators moved, a gateway lost its candles and could not restart

**Found by** an independent tester (a model). All four had moved while it ran.

**Cause.** It read their addresses once, at its start.

**Fix.** Each committee with other addresses rewrites `validators.toml`, and replaces the nodes of the price follower and the funding backfill.

**Test.** "G80" in `tests/gateway/gateway_requests.test.js` checks the file. Only the tester's case moves all validators and checks the candles.

**Cost.** None.
