# B11: a bridge's port had no limit per client

**Found by** the bridge's author (a model). An independent tester (a model) then drew 11.8 GB in 13 s over 900 connections from one host. Other requests took 70 to 120 ms, so the cost was bandwidth more than the delay of a lock.

**Cause.** Each request for a page of withdrawals returned 229 KB.

**Fix.** A token bucket per host, charged by the reply's size. A bridge that refills its file waits on status 429. The same flood then drew under 0.1 GB. Many hosts together can still saturate the port.

With the limit alone, a request behind the flood's 900 new connections waited 4.7 s, past the 2 s that a peer waits for a signature. The HTTP server accepted one connection per turn of all busy ones. It now accepts up to 65, and that request took 51 ms.

**Tests.** `ClientLimiter.LimitsEachHostByTheSizeOfItsResponses`.
