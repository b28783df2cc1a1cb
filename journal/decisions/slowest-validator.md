# A block waited for the slowest of 21

The set-up is that of [promise-latency.md](promise-latency.md).

## Problem

Consensus needs two-thirds of stake, so it should not notice one slow host. But every voter needs the last batch of every
lane, and every executor the verdict of every batch, which each validator helps to check. So two stages waited for the
slowest host: 10-17 ms from a proposal to its batches, and 22-25 ms from finality to the last verdict. With proof `none` the
second was still 13-15 ms, so it was not the checks.

## Changes

| Change | Effect |
|---|---|
| The next checker's delay counts from the block's last batch, not from finality, when it was already too late to help | Finality to last verdict 21.6 to 13.2 ms, in runs that also differ by the changes in [overload.md](overload.md). Step-ins went from 1.2 to 2.2% of checks |
| The same with steps of 3 ms instead of 10 | 14.6 ms, and 4.7% step-ins. Not kept: the wait is the sum of four hops, not one straggler |
| Deferred batches leave when the proposal is due, by each validator's own schedule, and not when it arrives | Proposal to batches held 7.7-10.7 ms before; 3.7 ms afterwards in the one run with no starved host, at 105,000 orders/s |
| A voter that lacks few lanes fetches them after 10 ms, not 40 | Aimed at runs with one starved host, where that stage averaged 8-27 ms. Not measured alone |

Fetching early had caused the first collapse ([dissemination.md](dissemination.md)), when everything was late and every voter
asked for everything. So it applies only while at most a fifth of the lanes are missing. Four fetches in a second also cost a
lane its promises, which would have punished the traders of any host that hiccups. A fetched batch now counts only if the
lane's own copy has not arrived by the old 40 ms.

## Not built

- **A cut-off before the proposal,** so that batches are everywhere by then. It moves the same wait in front of the block.
- **Speculative execution.** The last verdict still comes after finality, so speculation would have to roll back for one bad
  signature, which any trader can send. Execution now takes about 10 ms, which bounds the gain.

## With all of it, and what is still slow

Three alternating runs against the previous release, at 150,000 orders/s with the `standard` proof, means in ms: proposal to
batches held 9.6-15.2 before and 5.5-6.5 after; to finality 30-38 and 22-24; then to the last verdict 18-28 and 13-19. Fetches
rose from 8-52 to 54-108 a second in all. Finality went from 121-136 / 183-264 to 96-108 / 149-166.

- **Five validators 200 ms away** raised finality from 96 / 148 to 153 / 360. They held a quarter of stake, so a quorum needed
  89% of the near stake, and the near validators took their checks: 10.3 per order against 7.9, 11% of them step-ins. I expect
  the far validators to check batches that nobody waits for, and have not confirmed it.
- **Losing 33% of stake at 150,000 orders/s,** in the fault run, stopped results for about 5 s although a quorum was up. My guess
  is the step delays, which grow with the median backlog, on batches whose checkers had just died.

[verdict-latency.md](verdict-latency.md) and [degraded-committee.md](degraded-committee.md) follow these up.
