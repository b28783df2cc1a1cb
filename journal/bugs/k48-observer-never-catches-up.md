# K48: an observer never catches up over a slow link

**Found by** an independent tester (a model), on real processes. After an outage of 14 s on a link of 350 kB/s, of which the chain needs 145 kB/s, the observer never stored another height.

**Cause.** It asked for 256 heights, and the whole request had 3 s.

**Fix.** The HTTP client's timeout now counts time without progress. The follower bounds a whole request too, so that an upstream that drips bytes is replaced, and that bound doubles after each poll that it ended.
An upstream that supplies heights more slowly than the chain makes them is left as well. See [the rules for transfers](../decisions/slow-transfers.md).

**Tests.** `SlowUpstreamTest` and `HttpClientTest`.

**Cost.** The replies that the bound cuts off are lost. Together they take less than twice the time of the one that succeeds.
