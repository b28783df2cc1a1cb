# K56: a distant observer calls a live chain stalled

**Found by** an independent tester (a model), on real processes. An observer 250 ms from the validators said `stalled` in half of its replies.

**Cause.** A request for the newest blocks had 500 ms, connecting included, so each new connection failed. After the short timeout had failed at every upstream, the follower took that for a halt.

**Fix.** Each step of a request has the timeout, plus two round trips, which the client measures when it connects. Failures under the short timeout only switch to the full one.
That left `stalled` in 15% of the replies, because two round trips for each poll make the newest block over a second old. The state now follows the documented rule: it is not `stalled` while an upstream is ahead.
An observer that no upstream answers for the full timeout still says `stalled`, with the age of its newest block: it cannot tell a halt from its own isolation.

**Tests.** `HttpClientTest.EachStepOfARequestHasItsOwnTimeout` and `FollowerTest.AnUpstreamIsAheadOnlyWhileItSuppliesHeights`.

**Cost.** None measured.
