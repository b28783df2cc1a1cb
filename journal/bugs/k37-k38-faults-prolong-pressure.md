# K37, K38: faults that prolong the pressure (open)

**Found by** an independent tester (a model), in the simulator. Whether the earlier limiters did better was not measured. The tests are `OverloadWithFaults.KnownIssue*`.

## K37: a partition or pauses on full links

After a partition of 6 s at 0.67 of the links' capacity, results resume in 1.65 s. Each lane had admitted over a second of orders, which must cross the links first. The bound for partitions is a time of verification, and
no rate of the links is known that it could use. Where verification is the limit, results resume within a second.

Three pauses of 700 ms at twice the links' capacity, with 90% of the load on the paused validator, stopped blocks for 3.9 s. Orders were refused 2 s after the load had ended. In one of two runs 204 pre-confirmed orders
were dropped. The checker found no broken promise. The trace shows proven rates of up to six times a link's, and the room of accounts below their share grows with them. After a stall, that is every account.

The estimate of the network's delay took the partition for a queue, and delayed fetches for 4 s after it. A sample now counts for at most 500 ms. That ended the refusals 2 s after the partition, but did not shorten the 1.65 s.

On a devnet of four validators on four shared cores, at two and at six times what they carried, three blocks took 1.0 and 1.6 s after two validators had been paused for 2 s. At a low load they took 0.1 to 0.2 s.

## K38: the path grows under pressure

The path's round trip rises only while a lane has no pressure. If it grows from 2 to 80 ms at the onset, the lane takes the ordinary wait for finality for a halt, drains, reaches that limit and so stays under pressure.
It admits about 300 orders a second until its clients offer less.

| Attempt | Result |
|---|---|
| The undelivered window's path takes two round trips | Fewer refusals, but a slow link with distant leaders had no block for 4 to 13 s |
| A wait shorter than six round trips does not lower the rate | No gain. My guess that distant leaders caused it was wrong |
| The round trip also rises in a drain that has emptied the link | One lane still refused after 10 s, and that slow link had no block for 3.5 s |
