# B55: a first start read 64 headers for each page of logs, one at a time (partly fixed)

**Found by** an independent tester (a model). A bridge without `history` took 54 s and 997 requests for 15 pages, where 0.6.0 takes 2.4 s and 35. It guards nothing meanwhile.

**Cause.** B20's fix follows 64 parent hashes to the last log of every page, and each request needed the reply before it.

**Fix.** The headers are first fetched by number, on 8 connections, into the cache of parent hashes. The check is unchanged, and fetches by hash whatever is missing. Comparing only the header at the log's number was rejected: one backend on an old fork could answer both requests, which is B20 again.

**Still open.** The number of requests is the same, so a provider's rate limit still slows the scan. The tester's script, which requires 15 s, took 19 s and 23 s at a load average of 70 to 120 on 32 cores. With five more devnets on its 6 cores, it took from about 55 s to over 90 s. It was not timed on an idle machine.

**Test.** `ContractReaderTest.TheHeadersAboveAnOldLogAreNotRequestedOneAfterAnother`.
