# The last verdict of a block

**Problem.** On 21 hosts at 150,000 orders/s, a block's last verdict came 39 ms after its proposal and 16 ms after
finality, although its batches were held after 5.6 ms. Checks per order were 7.8. [degraded-committee.md](degraded-committee.md)
has the same work for distant and failed validators.

## The model

The hosts were not available, so figures are from the whole-node simulator with costs added, and **not from real hosts**. It
ran 21 production validators with stakes from 10 to 2, 63 production verifiers of 8 threads and real SDK clients, one of them
with 21% of the flow. One simulated order stood for eight. A check took 180 µs, and one task in 200 lost its processor for
1-10 ms. Links took 0.9-2.5 ms, a thread hop up to 0.9 ms, a log write up to 8 ms. Each host stalled 2.5 times a second on
average, for 5-30 ms. The last three were fitted to the measured stages. Bandwidth was free, and nothing was speculative.

| Old code | Pre-confirmation | Finality | Batches held | Final | Then last verdict | Checks per order | Step-ins | Verifiers busy |
|---|---|---|---|---|---|---|---|---|
| Real hosts | 12 / 36 | 96-108 / 149-172 | 5.6 | 23 | 16 | 7.8 | 2.2% | 42% |
| Model | 14 / 39 | 98 / 145 | 3.5 | 21 | 14.6 | 7.9 | 2.2% | 42% |

Figures below are means of three or four seeds of 4 s; the trace, the extra checkers, the flushes of reports and the margin of
1.5 ms had one. Differences under 1 ms are noise. "Wait" is from finality to the last
verdict.

## Where the time goes

I expected the send and report intervals to matter most. Tracing the report that completed each block showed otherwise. With
no stall at all, that report's check took 14 ms and its way to the peers 4. About 7 ms of the check are four thread hops, two
links and one task. The rest is a queue: the deferred batches of all lanes arrive together when the proposal is due, and the
block waits for the validator that draws most of them. That leaves a wait of 1.7 ms. Descheduled threads add 3 ms and stalled hosts 6,
because nearly every block meets a stall on one of 84 hosts. Replacing a late checker costs the time to notice it, which must
exceed the queue's spread, and then 13 ms for another check. So the wait cannot approach zero without checking more.

## Kept

Together: wait 14.6 to 11.7 ms, its p99 41 to 30, finality 98 / 145 to 93 / 136, checks per order 7.90 to 7.44. Each row
compares runs that differ in that change alone. They had the early step-in of the next section on, so their checks are higher.

| Change | Its own effect |
|---|---|
| As many validators step in at once as the missing stake needs. Before, one did per step, and a large checker took three steps to replace | Wait 13.4 to 11.5 ms, p99 37 to 29; checks 7.75 to 8.01 |
| The step-in delay counts from the proposal, not from its last batch, which a stalled validator also delays | Wait 11.1 to 10.4 ms, p99 30 to 28; checks 7.60 to 7.73 |
| Checks go to the verifier that will finish first, a task for each of its threads at a time, instead of a share to each | The same wait; packets to and from verifiers 2,060 to 1,350 a second |
| Those packets are spent on removing the send interval | Wait 11.7 (at 1 ms) to 10.8 ms; 2,040 packets a second |
| A validator counts as overloaded from 50 ms above the median, not 20. Every stall had made its peers repeat its checks | Checks 8.01 to 7.75, at the same wait |
| Balanced sets of checkers | Checks 8.03 to 7.73 |

**The fewest checks.** If every validator has the same load, checks per order are the validator count times the mean share of
stake in a set, so just over 7 of 21. Fewer are possible only by loading large validators more. Runs of the ring overshoot a
third of stake, and were less even than I had assumed. Each of about 256 sets now starts as such a run, and replaces or drops
one member to minimize the sum of a high power of the loads. Checks per order, then the busiest validator's load times 21, from
a prototype that could also replace two members by one:

| Stakes | Even-load bound | Ring | Balanced | Least loaded first, then the smallest that suffices |
|---|---|---|---|---|
| 10 to 2, as in the model | 7.14 | 7.48, 9.0 | 6.94, 7.8 | 7.20, 7.3 |
| 1 to 21 | 7.09 | 7.52, 8.0 | 6.81, 7.5 | 7.33, 14 |
| 1, 2 and 3 | 7.50 | 7.67, 8.0 | 7.34, 7.9 | 7.50, 7.5 |
| Zipf | 7.00 | 7.57, 10.0 | 6.89, 7.8 | 7.33, 14 |
| Equal | 8 | 8, 8 | 8, 8 | 8, 8 |

Starting from the ring also keeps a rolling upgrade cheap, because release 0.2.0 picks the same run for a digest. With ten real
processes of that release and eleven new ones, one of them killed, `check` passed at 8.0 checks per order.

## Not kept

| Tried | Result |
|---|---|
| Stepping in 5 ms after half of the reports, since they show how long a check takes | Wait 1.3 ms less, for 4% more checks and 5% more packets. `step_interval_ms = 5` makes about the same trade: 1.6 ms for 6% |
| One or two extra checkers for a block's last batches, from the start | Wait 0-1 ms less for 3-6% more checks |
| Repeating a late request on another verifier | With a margin of 3 ms, the same wait and 12% more verifier time, because the others are busy with the same burst. With 8 ms, 0.4 ms less. With 1.5 ms it fed itself: 3 ms more |
| The local pool takes what would wait for a verifier | 0.7 ms less, for 0.4 cores on the validator's host, which the model does not charge for |
| One request per batch | 1.2 ms less for 43% more packets to and from verifiers |
| Flushing reports without waiting for other duties, or twice as often | The same wait; 16-35% more packets between validators |
| Deferring batches for 6 ms instead of 12 | Finality 2.4 ms less for 27% more packets. A second flush 3 or 6 ms before the proposal gave nothing |
| Gathering checks for 4 ms unless a proposal is near | 19% fewer packets to and from verifiers, 0.4 ms more. Too little for a timer in the scheduler |
| Proposed batches first | Not built. The queue is in order of arrival, so they already are |

**The dispatch thread** is no cheaper than before: 2.3 and 2.4 s for the same 100,000 orders with real processes. In `perf`,
system calls are about half of its time and decryption, which execution reuses, a ninth. Without the thread that work would
land on the consensus thread or the peer thread, in the way of promises.
