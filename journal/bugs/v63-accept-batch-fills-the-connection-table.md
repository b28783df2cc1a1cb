# V63: a burst of idle connections got a prompt client refused

**Found by** an independent tester (a model), from a test that failed in 46 to 62 of 100 runs. No release had the bug.

**How it showed.** `HttpTest.IdleConnectionsAndUnfinishedRequestsLockNobodyOut` got 503 where it expects 200.

**Cause.** The server had begun to accept up to 64 connections at once. A connection became evictable only when its thread first read from it, so one batch could fill the table with connections that counted as busy.

**Fix.** A connection is evictable from its accept on. The test then passed 300 of 300 runs.
