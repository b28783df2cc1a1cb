# K18: slow links stopped blocks (partly open)

## Found by

The simulator, and an independent tester (a model).

## How it showed

With four validators, links of 200 kB/s and 4,000 orders/s, 3 blocks came in 20 s.

## Cause

Votes share each connection with batches. The network stage's bounds and its least rate follow from the configured link rate, so
on a far slower link it never limited the lane.

## Fix

`SlowLinkLimiter` detects a link that keeps delivering late while blocks have stopped. The lane then drains, and finds its rate by
halving and growing. Meanwhile its validator promises nothing, because carried orders would bypass the limit. In one run with a
first version of it, the same fault gave 7 to 23 blocks a second from the seventh second on.

The limiter takes the path's delay from the least round trip of heartbeats to a quorum, and resumes once its lane is empty. That replaces
the estimate of [O6](o6-slow-link-limit-never-ends.md). The 20 s of [O7](o7-slow-link-limit-across-regions.md) count only time without a queue,
so the limit outlasts a link that stays slow. In their scripts, the full rate returned about 9 and 11 s after the links.

On real processes that detection often never came. It needs acknowledgements, which wait in the same queues, or stop once every peer is suspected.
So a lane also stops admitting and promising without it, once blocks and 128 undelivered orders are 400 ms late, and stalls within 1 s of each other count as one.
A lane below the mean is exempt, because a hot lane's overload otherwise got 33 orders of quiet lanes refused. At 300 ms, the microburst tests failed 8 of 24 runs,
and still 12 of 44 with an exemption for a queue that drains soon.

These are real processes on one busy machine: four validators, 4,000 orders/s, and 10 s of links with 200 kB/s and a 300 ms buffer.

| Build | Longest gap between blocks in each run, s |
|---|---|
| Without the early stop | 2.9, 6.6, 8.0, 8.4, 9.6, 10.6, 13.5 |
| Early stop at 300 ms, of accounts above their fair share only | 4.9 |
| Early stop of all accounts | 3.5, 3.9, 4.1 |
| That, with the fix of [F2](f2-abandoned-proposal-fails-later-rounds.md) | 2.1, 3.6, 3.7 |
| That, at 400 ms (kept) | 1.9, 2.1, 2.7, 3.2 |
| Early stop at 200 ms, without F2's fix | 3.0, 3.1 |
| `TCP_NOTSENT_LOWAT` of 8 kB, with other messages ahead of batches | 3.0, and at most 3 blocks a second for 8 s |
| That, with the first early stop | 3.7, and 4 blocks during the fault |

Open: blocks stop until what was queued before the stop has left. In one trace 340 kB took 2.5 s, and the next block 3 s more, through lengthened round timeouts.
With 80 ms of delay and 100 kB/s for 3 s, the gap was 2.5 s without the early stop and 3.1 s with it, in one run each. Detection must outlast a burst that the links can carry. These were built, and run in the simulator at twice the
links' capacity on six seeds:

| Attempt | Longest gap between blocks, mean |
|---|---|
| None | 766 ms |
| While batches queue, copy proposals, votes, reports and acknowledgements to the sync mesh | 1,225 ms |
| Add the queue's delay to the round's timeout (kept, see [K21](k21-refusals-below-capacity.md)) | 668 ms |
| Both | 1,103 ms |

A block needs the queued batches themselves, because its leader has promised their orders. Faster growth
of the limit overshot the links, and failed the first test below.

## Tests

`SlowLinks.BlocksResumeWhileTheOverloadLasts` fails without the limiter, with 6 blocks in 6 s.
`SlowLinks.KnownIssueK18BlocksStopWhenTheLinksFirstOverload` is expected to fail.
`SlowLinkLimiter.RefusesNothingSoonAfterALinkWithUnequalDelaysRecovers` and `LastsWhileTheLinkStaysSlow` fail with the earlier limiter.
`SlowLinkLimiter.BoundsTheBacklogBeforeItHasDetectedASlowLink` holds the early stop.

## Cost

In that run, 31,105 orders were saved instead of 41,057, most of which had waited for the fault's end. The limit lasts a few
seconds after the links recover.
A busy validator that is cut off refuses orders, cancels too, after 400 ms. Queued orders can still expire: the four runs dropped 0, 0, 56 and 216, against 0 to 553 before.

An independent tester (a model) ran seven validators at 1,500 orders/s. With 150 kB/s per link, 0.6 to 1.75 blocks came per second, and 35-46% of orders were refused, against 1-7% and longer gaps
with release 0.4.0. With 90 kB/s, one gap was 6.2 s.

## Since

A [window](../decisions/one-window.md) has replaced `SlowLinkLimiter`. `SlowLinkTest` holds the successors of its tests, and `SlowLinks.KeepTheirCapacityAndTheBlockRateAfterTheOnset` the full rate.
