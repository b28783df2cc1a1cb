# One window in place of three limiters

## Problem

Three limiters overlapped ([flow-control.md](flow-control.md)): a pace for each of four stages, which started once a delay and a queue had "kept rising"; a limiter for
slow links; and six fixed bounds. Each guessed from the shape of a noisy delay whether a queue was overload. A wrong guess in one direction refused orders below the capacity, and in the other
it let execution fall 4 s behind ([K34](../bugs/k34-execution-overload-refuses-cancels.md)) or left slow links to a second limiter ([K18](../bugs/k18-slow-links-stop-blocks.md)).

## Design

No rule can refuse sooner than the largest backlog that it promises to absorb. So the window does not guess. It states that backlog, refuses nothing until it is reached, and only then
paces. [docs/flow-control.md](../../docs/flow-control.md#overload) has the rules. One class runs twice, because the links need a queue of 10 ms and execution must absorb a cascade.

- **The size is a time at a measured rate.** No configured rate is a floor any more, so links that are 50 times slower than configured need no limiter of their own.
- **Orders that came before the lane was late stay in the window.** A microburst ends before its first order is late, so it needs no estimate of the capacity.
- **The four limits of a grant are all that the ledger sees.** The separate pace, its overdraft rule and its exemption for direct orders are gone.

Deleted: `StageQueue`, `SlowLinkLimiter`, `UnfinalizedOrders`, the surge detector, and the bounds on unfinalized orders and for partitions. The bounds [returned](window-tests.md).

## Steps

These are simulator runs with 7 validators, on 1 to 8 seeds. Each row includes those above, so only the trend is reliable. Rate is the share of the nominal capacity, for the 2 s that start
1 s into twice the links' capacity. It can exceed 1, because the nominal capacity counts promises that a rationed account does not get.

| Change | What the trace showed | Result |
|---|---|---|
| The window is what came before lateness **plus** 300 ms of the current rate | Acknowledgements come in bunches, and doubled the rate. Pressure began after 480 ms | Rate 0.30, 6 blocks. 45 of 56 tests pass |
| The greater of the two, at the rate from before lateness. The links' pressure lasts while the other window's does | | Rate 1.05, 39 blocks. K34's test passes |
| The least rate follows the proven rate | The mean lane's current rate falls to nothing in a stall | No gain alone |
| An overdraft decays, and is not forgiven at once | Forgiveness made accounts below their share unlimited. Without any decay, capacity did not move between lanes | One hot lane: 13 of 16 runs pass, then 14 |
| Shares are at least 40% of the proven rate | After a stall, three quarters of the recent usage was less than the quiet accounts sent | No gain alone. It replaces [K33](../bugs/k33-surge-refuses-quiet-accounts.md)'s floor |
| A lane sends no second copy of queued witnesses. Distrust allows for a queue that forms after the proposal | Replies with witnesses took up to 1 MB per 100 ms, and the hot validator distrusted three honest lanes | The hardest seed's gap: 780-1,250 ms, then 650-750 |
| Checks hedge by the reported network delay, not the validator's own | The hot validator waited 220 ms for a verdict, fell three blocks behind and closed its connections. Its clients then filled one lane after another | That gap: 390 ms |
| Time in which nothing passes is not lateness, for 420 ms | A stall of 400 ms at a step from 60,000 to 150,000 orders/s was refused | Absorbed, but the onset's gap rose from 480 to 650 ms |
| Other lanes' batches count as progress. A late lane's links come under pressure with the other window | That window filled first, and held its 120 ms of queue on the links: rate 0.77, 27 blocks | Rate 0.98-1.31, 40-42 blocks |

## What failed

| Attempt | Result |
|---|---|
| No drain while orders wait for finality | At four times the capacity, 11 to 33 blocks for 40 |
| Learning the path's delay from two level periods, under pressure too | The peak of a draining queue is level. 1.3 s became the target |
| Half of the mean lane's rate over 100 ms as execution's proven rate | At four times the capacity it was twice too high: blocks stopped for 380 ms. Over 1 s, the longest gap is 60 ms |
| Scaling the shares by the age of the last result | No gain |
| No limit at all, in [K21](../bugs/k21-refusals-below-capacity.md)'s test | Blocks stopped for good. Lanes held 2.2 copies of each order, so that load is above the capacity |
| Our guess that a hot lane was left out of blocks as withholding | A trace of each leader's choice showed that it never was |
| The cube of the distance from the share, for the overdraft | An account with three times the collateral stayed below its share on 2 of 8 seeds. The square passed those two |
| Deleting the bound on unexecuted blocks | A quiet lane never fills its window, so a validator that was about to stop voting refused nothing. The bound stays |

## Result

The unexecuted window's tolerance became 1 s, with a path delay of at least 50 ms, so that all lanes have one target. The limiters had 50 named constants and 790 lines, and now have 24 and about 540.

| Simulator | Before | After |
|---|---|---|
| Four times execution's capacity | Every action refused, 5 blocks a second | The full rate, 20 blocks a second |
| Twice the capacity of links 50 times slower than configured | 7 to 23 blocks a second from the seventh second | 20 blocks a second, after a gap of 0.5 s |
| The 13 hardest tests on four new seeds | 51 of 52 pass | 47 of 52 pass |

The last row is worse. Its builds also differ in other changes of timing. Four failures are a slow recovery from the onset on full links: 36 blocks for 38, or 0.80 and 0.87 of the capacity. In the fifth, clients left the direct path.
The one earlier failure refused 1,146 orders of quiet lanes. Neither the cube nor a tolerance of 800 ms changed the count of slow recoveries. [K36](../bugs/k36-one-lane-escapes-pressure.md) has their cause.

In `peak_model`, on three seeds each, no order was refused or dropped. The longest gap was 77-108 ms when 32% of stake was killed, and 90-118 ms when it lost power.
Four validators on four shared cores refused 6.7% of a cascade at 25,000 orders/s before, and 5.2% and 1.2% after, with a tolerance of 800 ms. Those cores were the limit.

## Not solved

- **K18's gap.** A microburst that must be absorbed stops blocks for 380 ms, because a block needs every order that its leader promised. No limiter can do better. A limit on promises could.
- **K21.** An order of a stalled ingress travels in its lane, in a leader's, and again after its client moves. An ingress would have to skip orders that another lane has.
- **K31** is unchanged.
- A client that moves gets a new open window on each lane.
