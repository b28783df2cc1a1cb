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

Open: blocks stop until what was queued before the detection has left, which took 5.3 s in that run. Detection must outlast a
burst that the links can carry, so removing the gap needs a separate connection for votes. That was not built.

## Tests

`SlowLinks.BlocksResumeWhileTheOverloadLasts` fails without the limiter, with 6 blocks in 6 s.
`SlowLinks.KnownIssueK18BlocksStopWhenTheLinksFirstOverload` is expected to fail.

## Cost

In that run, 31,105 orders were saved instead of 41,057, most of which had waited for the fault's end. The limit lasts a few
seconds after the links recover.
