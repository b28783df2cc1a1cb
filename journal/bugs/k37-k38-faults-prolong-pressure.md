# K37, K38: faults that prolong the pressure (K37 is open)

**Found by** an independent tester (a model), in the simulator. Whether the earlier limiters did better was not measured. K37's tests are `OverloadWithFaults.KnownIssue*`.

## K37: a partition or pauses on full links

After a partition of 6 s at 0.67 of the links' capacity, results resume in 1.65 s. Each lane had admitted over a second of orders, which must cross the links first. The bound for partitions is a time of verification, and
no rate of the links is known that it could use. Where verification is the limit, results resume within a second.

Three pauses of 700 ms at twice the links' capacity, with 90% of the load on the paused validator, stopped blocks for 3.9 s. Orders were refused 2 s after the load had ended. In one of two runs 204 pre-confirmed orders
were dropped. The checker found no broken promise. The trace shows proven rates of up to six times a link's, and the room of accounts below their share grows with them. After a stall, that is every account.

The estimate of the network's delay took the partition for a queue, and delayed fetches for 4 s after it. A sample now counts for at most 500 ms. That ended the refusals 2 s after the partition, but did not shorten the 1.65 s.

On a devnet of four validators on four shared cores, at two and at six times what they carried, three blocks took 1.0 and 1.6 s after two validators had been paused for 2 s. At a low load they took 0.1 to 0.2 s.

### What the pauses do

A later trace found another cause than the proven rates. A rationed client sends only to its validator. When that one pauses, the client moves, and sends its whole backlog to the leaders too. A leader with no pressure of its own
promised 12,575 orders, of which the ingresses admitted under half, and carried them all. No window limits that, and the bound of 65,536 promises was sized for links that are 23 times faster than the test's.
The promised round of the next orders then failed. Their successors were in a block already, so their streams skipped them three blocks later, while they still waited on a link.

| Build | Longest wait for finality | Seeds with refusals 2 s after the load | Seeds with dropped pre-confirmed orders |
|---|---|---|---|
| Before | 3.8-7.1 s | 6 of 7 | Not counted apart from unresolved orders, except on one seed, which had 204 |
| **A leader promises what `lanes.max_direct_bytes_per_second` carries in 1 s** (kept, measured with the fixes of K38 and [K43](k43-slow-block-expires-orders.md)) | 2.5-4.1 s | 2 of 12 | 1 of 12 |
| In 0.5 s | 1.7-2.6 s | 0 of 3 | Not counted. That is less than the tests' microburst |
| 1 s, and a client sends a backlog above 512 orders through its new ingress only | 1.2-2.4 s | 0 of 12 | 6 of 12: orders with two blocks to live were promised for rounds that then failed |

At the default link rate, 65,536 is the lower bound, so that change helps only validators that are configured for slower links.
The refusals of that workload now depend on the seed, so their test has links that are slower than configured, where 6 of 6 seeds show them.

Open: a promise is void when its round fails, and full links make rounds fail. Its order is then dropped if it expires or its stream skips it before its lane is delivered. About one pause in ten causes that.

## K38: the path grows under pressure

The path's round trip rose only while a lane had no pressure. If it grew from 2 to 80 ms at the onset, the lane took the ordinary wait for finality for a halt, drained, reached that limit and so stayed under pressure.
It admitted about 300 orders a second until its clients offered less.

| Attempt | Result |
|---|---|
| The undelivered window's path takes two round trips | Fewer refusals, but a slow link with distant leaders had no block for 4 to 13 s |
| A wait shorter than six round trips does not lower the rate | No gain. My guess that distant leaders caused it was wrong |
| The round trip also rises in a drain that has emptied the link | One lane still refused after 10 s, and that slow link had no block for 3.5 s |
| It rises by 20 ms a second under pressure too: always, in a drain, or when it is far above the path's | 5, 5 and 6 of 6 seeds pass, but that slow link had no block for 3.5 to 3.8 s |
| It rises so while it is level | 5 of 6 seeds pass: too slow |
| Any level round trip is the path's at once | 6 of 6 pass. Not kept, because a paced queue is level too, and would raise its own target |
| **A level round trip is the path's at once, if it exceeds a paced queue and the link delivers** (kept) | 12 of 12 pass, against 4 of 6 before. The overload saved 65,000-68,000 orders, against 55,000-63,000 |

The tests are `PressureEndsWithTheLoadAlthoughThePathGrewUnderIt` of `ControllerTest`, which had 2,189 refusals before, and of `OverloadWithFaults`.
A path whose least round trips vary by over 5 ms is not level, and is still learned only without pressure.
