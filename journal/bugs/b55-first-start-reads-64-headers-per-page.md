# B55: a first start reads 64 headers for each page of logs (open)

**Found by** an independent tester (a model). A bridge without `history` took 54 s and 997 requests for 15 pages, where 0.6.0 takes 2.4 s and 35. It guards nothing meanwhile.

**Cause.** B20's fix follows 64 parent hashes, one request each, to the last log of every page.

**Not fixed.** Comparing only the header at the log's number would let one backend on an old fork answer both requests, which is B20 again. Fetching the 64 headers by number in one batch and checking their parent hashes would keep the check. It needs batches in `RpcClient`, and a fallback for providers without them.

**Test.** `ContractReaderTest.KnownIssueB55AnOldPageOfLogsTakesFewRequests`.
