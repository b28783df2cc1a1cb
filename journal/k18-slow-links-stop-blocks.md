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

Open: blocks stop until what was queued before the detection has left. With 80 to 100 ms of delay, faults of 3 s stopped them for about 6 s,
and one of 6 s for 10 s. Detection must outlast a burst that the links can carry. These were built, and run in the simulator at twice the
links' capacity on six seeds:

| Attempt | Longest gap between blocks, mean |
|---|---|
| None | 766 ms |
| While batches queue, copy proposals, votes, reports and acknowledgements to the sync mesh | 1,225 ms |
| Add the queue's delay to the round's timeout (kept, see [K21](k21-refusals-below-capacity.md)) | 668 ms |
| Both | 1,103 ms |

A block needs the queued batches themselves, because its leader has promised their orders. `TCP_NOTSENT_LOWAT` was not tried. Faster growth
of the limit overshot the links, and failed the first test below.

## Tests

`SlowLinks.BlocksResumeWhileTheOverloadLasts` fails without the limiter, with 6 blocks in 6 s.
`SlowLinks.KnownIssueK18BlocksStopWhenTheLinksFirstOverload` is expected to fail.
`SlowLinkLimiter.RefusesNothingSoonAfterALinkWithUnequalDelaysRecovers` and `LastsWhileTheLinkStaysSlow` fail with the earlier limiter.

## Cost

In that run, 31,105 orders were saved instead of 41,057, most of which had waited for the fault's end. The limit lasts a few
seconds after the links recover.
