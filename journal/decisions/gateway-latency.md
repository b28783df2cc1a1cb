# Where the gateway's added time goes

Release 0.3.0 reported 9.2 ms of added time at p99 and 5,000 orders/s. The target is 1 ms.

These are 10 s runs of `gateway_bench`: 4 local validators, proof `none`, 32 virtual cores at a load average of 30 to 50.
Release 0.3.0 is a release build, and the other rows are `-O1`. "Real-time" means `SCHED_FIFO` for the benchmark and the
gateway's order threads, which removes their wait for a core but not the sharing of cores and caches.

| Gateway | Scheduling | API | Added p50 ms | Added p99 ms | Account loop, µs per order |
|---|---|---|---|---|---|
| 0.3.0 | normal | HTTP | 0.34 | 2.5 | 115 |
| 0.3.0 | real-time | HTTP | 0.29 | 1.3 | 113 |
| New, promises through the ingress | normal | HTTP | 1.04 | 7.8 | 111 |
| The same | real-time | HTTP | 0.32 | 1.1 | 121 |
| The same | real-time | WebSocket | 0.25 | 0.92 | 118 |
| New, direct promises, four runs | real-time | HTTP | 0.31-0.43 | 1.01, 1.10, 1.7, 5.5 | 175-181 |
| The same, three runs | real-time | WebSocket | 0.21-0.22 | 0.79, 0.89, 1.3 | 171-178 |
| With signing in batches, two runs | real-time | HTTP | 0.30-0.31 | 0.98, 1.16 | 171-172 |
| The same | real-time | WebSocket | 0.20-0.22 | 0.92, 1.02 | 177 |

The added time is at the target, not clearly under it. The last section has release builds on an idle machine.

- Much of the tail is the wait for a core. A request needs four wake-ups, and the threads waited 8 to 62 µs per order under
  normal scheduling against 1 to 2.
- I expected the journal's `write` to block behind the sync. It did not: 2 of 100,000 writes took over 300 µs, and a write
  costs 4 µs. That write and the signature fall inside the SDK's time, so the added time does not include them.
- Applying one block's update of 250 orders holds the loop for 650 µs, which is 1.3% of the time and so reaches the p99.
  Forgetting old orders is now spread over later records; its gain alone was not measured.
- With direct promises the loop is busy 85% of the time in this build. Signing, checking promises and system calls are over half
  of that, and a request waits behind them. JSON is 5 µs, so a faster formatter was not written.
- Order lists, `exchangeInfo` and account replies were formatted on the account's loop, and now have a thread of their own. The
  benchmark sends no such query.
- The actions of one pass of the loop now share a signing step and a write. That gains nothing at a steady 5,000 orders/s. The median
  time to acknowledge one `batchOrders` of 200 fell from 15.1-16.0 to 9.2-9.7 ms, in three alternating runs.

Applying an update in slices was not built. Orders sent between two slices would get other ids on a replay of the journal.

## On an idle machine

Release builds on 32 idle vCPUs (AMD EPYC), 4 local validators, proof `none`, normal scheduling. Each cell is the range of three
alternating runs, in ms, from the due time to the pre-confirmation. No order failed.

| | 0.3.0 p50 | 0.3.0 p99 | 537643e p50 | 537643e p99 |
|---|---|---|---|---|
| C++ SDK, one order | 1.04-1.06 | 1.74-2.17 | 0.58-0.66 | 1.16-1.32 |
| C++ SDK, 5,000 orders/s | 1.65-1.68 | 3.38-3.43 | 0.77-0.81 | 1.27-1.44 |
| C++ SDK, burst of 10,000 | 214-272 | 387-508 | 203-232 | 383-444 |
| The same, 3 signing threads | 73-102 | 133-148 | 61-81 | 111-123 |
| TypeScript SDK, one order (now direct) | 3.3-3.8 | 8.3-9.0 | 2.4-3.3 | 7.4-8.2 |
| TypeScript SDK, burst of 10,000 | 2,390-2,673 | 4,673-4,878 | 2,553-3,145 | 4,801-5,756 |
| The same, 4 signing threads | 959-1,064 | 1,551-1,801 | 902-1,085 | 1,547-1,907 |
| Gateway, one order | 1.60-1.69 | 2.91-3.21 | 1.05-1.38 | 1.66-2.22 |
| Gateway, burst of 10,000 | 322-368 | 628-671 | 278-392 | 553-728 |
| Gateway, 5,000 orders/s, HTTP | 1.95-2.07 | 4.01-4.11 | 1.23-1.30 | 2.66-2.90 |
| Its added time per request | 0.41-0.44 | 1.37-1.39 | 0.40-0.44 | 1.41-1.53 |
| Gateway, 5,000 orders/s, WebSocket | | | 1.11-1.13 | 2.75-2.76 |
| Its added time per request | | | 0.37-0.38 | 1.48-1.61 |
| An HTTP server that replies at once | 0.11 | 0.37-0.39 | 0.09-0.11 | 0.31-0.42 |

The added time per request leaves out the journal write. `compare_gateway_with_sdk` therefore sends the same flow through the gateway
and the SDK in the same seconds, and subtracts the two p99s. That gives 1.31-1.50 ms over HTTP and 0.79-1.01 over WebSocket. Nine more
runs of a later commit gave 0.98-1.72 and 0.87-1.36. **The target is missed.**

Each variant below ran twice over WebSocket on an idle machine. None was kept.

| Variant | Added p99 |
|---|---|
| Unchanged | 1.36, 1.54 |
| Updates not applied at all, which bounds what slices could gain | 1.49, 1.40 |
| No sync | 1.47, 1.58 |
| The account loop never sleeps | 1.71, 1.49 |
| No updates and no sleep | 1.42, 1.31 |

So the guess that a block's update sets the p99 was wrong. The loop was 90% busy, so I then sent a steady flow in groups, at most
every 500 µs. I measured that only with `-O1` on the busy machine, with every process under `SCHED_FIFO`, in three alternating runs.
The loop fell from 90% to 66% busy, but the p99 to the pre-confirmation rose from 1.56-1.72 to 1.83-1.90 ms, and the added p99 went
from 0.75-0.89 to 0.85-0.90. An interval of 300 µs was no better.

The cause of the rest is not established. Not tried: the SDK on a thread of its own, which would halve the loop's work and add two wake-ups.

## Bursts, on a host with AVX-512 IFMA

The same benchmark on 32 vCPUs with nothing else running. The host's speed varied by a factor of 1.7 between minutes.

**Roofline.** One thread of the C++ SDK signs, seals and sends 10,000 orders in 117-138 ms, and the account's loop does all of that. `perf` showed
it at 35 µs an order, and both server threads saturated at 58 µs an order together. Nearly a third of that is the kernel waking the benchmark's threads.

Each row adds to the one above. The cells are the burst's p99 in ms, over three alternating runs.

| Change | 256 HTTP connections | One WebSocket |
|---|---|---|
| None | 301-408 | 206-245 |
| Six server threads | 249-298 | 202-229 |
| Replies built on the server threads | 217-261 | 222-240 |

One WebSocket has one server thread, which is then the limit, so its replies are built on the loop again. The rest of the loop's profile is flat:
the order store 14%, signing 7%, sending 7%, parsing 6%, waking server threads 5% and the journal's write 3%. Flat hash tables for pending actions
and chain ids gave 221-231 against 182-218 without, and were removed.

With the encrypted journal, three more alternating runs over HTTP gave 226-249 against 302-385.

**The added time at 5,000 orders/s did not improve.** This is the difference of the two p99s in `compare_gateway_with_sdk`, in ms, for every run.

| Gateway | HTTP | WebSocket |
|---|---|---|
| Before | 0.60, 0.49, 0.92, 0.70, 0.61, 0.81 | Not run |
| After | 0.54, 1.09, 0.66 | 0.96 |
| After, with the encrypted journal | 0.84, 0.81, 0.79 | 3.62, 0.78, 1.35, and 0.60 under `perf` |
| After, with IFMA turned off in every process | 1.70, 0.66, 0.76 | 1.28 |

So the same code that missed the target on the earlier host meets it over HTTP on this one. Each result over 1 ms came in a run where the SDK's own
p99 was 2.2 to 4.1 ms, against 0.9 at best, which points to the host but does not prove it. The loop is 77% busy at this rate, and under `perf` a
quarter of the gateway's time is in sending on sockets, so a slow minute leaves it no slack.
In the run under `perf` the loop was 86% busy, waited 9 ms in all for a core, and the hypervisor took 1.7 s from the guest's 45 s of work.
