# B40: the log got the API key of `rpc_url`, and a reply's line breaks

**Found by** an independent tester (a model). A URL with a query kept its path in an error, and a block number with a line break forged a log line.

**Cause.** The client removed only the path and query together, which the HTTP client's error does not have. One error quoted the reply unescaped.

**Fix.** The path is removed by itself too, also from the node's own errors. Every problem's cause is reduced to printable ASCII before it is logged.

**Tests.** `TransactionSenderTest.NoErrorHasTheUrlsPathOrQuery`; `SharedState.AProblemsCauseHasNoControlCharacter`.
