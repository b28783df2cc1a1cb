# A burst of 10,000 orders through the gateway

**Problem.** On 3 busy cores that it shared with 4 validators, the gateway pre-confirmed a burst in 400-500 ms over one WebSocket and in 870-1,180 ms over 256 HTTP connections.
The C++ SDK took 46 ms.

**Profile** (WebSocket, 45 µs an order). The kernel had 35%, mostly for one write and one wake-up for each reply. The rest was flat, with no function above 2.4%. The benchmark's own
thread took 20 µs an order to sign requests, so it now signs a burst beforehand. All figures below use that benchmark.

## Changes

| Step | WebSocket p99, ms | Gateway's processor time, ms |
|---|---|---|
| With the archive and hash tables in the store | 456-471 | 510-550 |
| Queued writes share one task and one system call; a cached HMAC context; no queue entry for an order that is ready; cheaper checks of names and repeated keys | 318-448 | 390-500 |

Those are on the 3 busy cores, and the changes of the second row were not measured apart. A profile with stacks then showed the account's loop at 54%, a quarter of it building
replies, and the socket's thread at 26%. So replies are built on the socket's thread again. [Earlier](gateway-latency.md) that had not helped, because that thread was full of system calls.

## Result

`gateway_bench` on 32 idle vCPUs (AMD EPYC), 4 validators, proof profile `none`, old and new alternately. Each cell has the median and the range of 9 bursts' p99 to the pre-confirmation, in ms.

| Path | Before | After | Processor time before, after |
|---|---|---|---|
| C++ SDK | 44 (37-54) | 54 (37-61) | |
| One WebSocket | 319 (287-367) | 201 (170-256) | 660, 450 |
| 256 HTTP connections | 287 (251-367) | 257 (246-270) | 1,110, 1,010 |
| 50 `batchOrders` of 200 | 155 (137-181) | 149 (123-182) | 280, 310 |

Only the WebSocket's gain is outside the noise. "After" also writes every order to the archive, which takes about a tenth of the processor time and 450 bytes of disk.

## What is left

The gateway is still 3 to 5 times slower than the SDK. Batches show the floor of the account's loop, 15 µs an order: it parses the order, stores it, journals it, and signs and seals it, where
the SDK does only the last. Over HTTP, each of 256 connections also waits 39 times for a sync and a pre-confirmation, and a request costs 100 µs, spread over the server's threads. Not tried: parsing orders
on the server's threads, and the SDK on a thread of its own.
