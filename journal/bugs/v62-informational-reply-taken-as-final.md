# V62: the HTTP client took a reply with status 103 for the final one

**Found by** an independent tester (a model), with the real feeder and 16 kinds of broken or unusual replies, in an attack on the fix of [V53](v53-unread-body-discards-retry-after.md).

**How it showed.** A source that sent `103 Early Hints` before its price never counted. One that sent it before a 429 got 7 requests in 7 s, despite `Retry-After: 600`.

**Cause.** `HttpClient` read one message per request.

**Fix.** It skips informational replies until the request's deadline.

**Test.** `HttpTest.ClientSkipsInformationalRepliesUntilItsTimeout`.

**Left.** A redirect whose body stalls loses its `Retry-After`, and gets the ordinary backoff.
