# K55: a distant bootstrap_url never fills a lost gap

**Found by** an independent tester (a model), on real processes. At 1 MB/s, or with a round trip of 300 ms, the validator never got the heights that only the observer held.

**Cause.** A request for 512 heights had 2 s in all.

**Fix.** A body may take any time while it arrives at 16 kB/s or more. See [the rules for transfers](../decisions/slow-transfers.md). The request runs on the thread that waits for SIGTERM, so the client checks for that between reads.

**Test.** `HttpClientTest.ABodyMayTakeLongerThanTheTimeoutWhileItArrives`.

**Cost.** None measured.
