# One order and a burst through each client, against release 0.5.0

**Question.** Did bundles make a burst of 10,000 orders quicker through the C++ SDK, the TypeScript SDK and the gateway, with one order no slower?

**Method.** 32 otherwise idle vCPUs (AMD EPYC), loopback, 4 validators, proof profile `none`. Release 0.5.0 and commit `63ac712d` alternated, three runs each, on a new devnet each time. No order failed.

| Client | Command |
|---|---|
| C++ SDK | Each release's `gateway_bench --benchmark_filter='send_with_sdk/orders:(200\|10000)/'` |
| Gateway | The newer `gateway_bench --benchmark_filter='with_gateway(_websocket)?/orders:(200\|10000)/'` against both gateways. Pre-confirmation (`ACK`) and finality (`RESULT`) are separate loads |
| TypeScript SDK | Each release's `node sdk/typescript/bench/latency.js --paths direct --repeats 2`, with `--threads 0` on 0.5.0 |

A cell has the median and the range of the three runs' p99, in ms. For one order (200 or 300 of them, spaced out), the median p50 precedes it.

| Load | Pre-confirmation, 0.5.0 | Now | Finality, 0.5.0 | Now |
|---|---|---|---|---|
| C++, one order | 0.9; 2.0 (1.9-2.2) | 0.9; 1.7 (1.5-2.0) | 32; 57 (56-57) | 31; 56 (56-57) |
| C++, burst | 249 (239-283) | 49 (49-49) | 297 (287-306) | 115 (105-116) |
| C++, burst, 3 signing threads | 112 (102-146) | 56 (52-69) | 155 (151-162) | 108 (108-113) |
| TypeScript, one order | 2.1; 5.3 (4.5-7.3) | 2.0; 4.6 (4.1-7.5) | 33; 57 (56-58) | 35; 59 (59-59) |
| TypeScript, a process's first burst | 1,244 (961-1,453) | 336 (329-379) | 1,297 (999-1,497) | 372 (358-406) |
| TypeScript, its second burst | 1,064 (823-1,211) | 188 (177-235) | 1,097 (850-1,250) | 235 (231-289) |
| Gateway, one order over a WebSocket | 1.7; 2.6 (2.2-2.7) | 1.7; 2.5 (2.4-2.7) | 32; 57 (55-58) | 32; 58 (56-58) |
| Gateway, burst over one WebSocket | 715 (660-764) | 262 (232-272) | 661 (658-718) | 326 (304-375) |
| Gateway, one order over HTTP | 1.9; 3.8 (3.1-3.8) | 1.9; 2.6 (2.6-3.3) | Not measured | Not measured |
| Gateway, burst over 256 HTTP connections | 446 (410-490) | 295 (286-316) | Not measured | Not measured |

**Result.** The TypeScript SDK's second burst is pre-confirmed 5.6 times sooner and is final 4.7 times sooner. Its first gains 3.7 and 3.5 times, which misses the target of five. One order's pre-confirmation is
no slower anywhere. Its finality through the TypeScript SDK is 2 ms later in every run, and the cause was not traced. 0.5.0's pre-confirmation also waited for priority.
