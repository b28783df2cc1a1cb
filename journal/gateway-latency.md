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

The added time is at the target, not clearly under it. It has not been measured with a release build on an idle machine.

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
