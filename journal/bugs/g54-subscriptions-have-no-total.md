# G54: one client's subscriptions delayed every account

**Found by** an independent tester (a model), on a devnet (3 cores, shared with 4 validators and the client; one run each).

**How it showed.** 3,000 connections without an API key each subscribed to 1,000 streams of invented markets. The gateway grew to 1,337 MB, and another account's `exchangeInfo` took up to 3.9 s.
5,000 connections to the listen key of a busy account took 557 MB, and another account's order took up to 555 ms.

**Cause.** Only the streams of one connection had a limit. Each market stream is visited at each change of the marks, on the thread that answers reads, and each event is copied for each connection.

**Fix.** All connections together can have 262,144 market streams, and a listen key 256 connections. The first attack then reaches 270 MB and 256 ms.
A client that fills the first limit still keeps others from new market streams, as one that fills the connection limit keeps them from connecting. User streams do not count toward it.

**Tests.** `StreamHubTest.LimitsTheMarketStreamsOfAllConnections` and `StreamHubTest.LimitsTheConnectionsOfAListenKey`.
