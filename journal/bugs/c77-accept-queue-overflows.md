# C77: the accept queue overflowed when the clients of dead validators moved

**Found by** an independent tester (a model), who ran `scripts/measure-light-clients`: 40,000 clients needed 5 to 7 s, or over 8, to trade again after 2 of 7 validators died.

**Cause.** Failovers by cause and second, and the kernel's counters, showed it on 32 vCPUs. About 11,000 to 20,000 clients moved, but validators got 54,000 to 72,000 connections in 7 s, and `TcpExtListenOverflows` rose by
137,000 to 170,000 in each whole run, which includes the validators that the halt pauses. In two runs of three, 4,000 to 8,000 connections in the second after the kill were neither accepted nor refused. A listener accepted one socket in each turn of its loop, and the ingress threads were over 90% busy, so their turns were long. Connections therefore waited in the kernel's queue, which is
first in, first out and holds 4,096. That defeated the `HandshakeQueue`'s newest-first order: 17,000 to 35,000 attempts timed out, and were repeated.

Each client also hedges a slow attempt with up to four more. When one won, the others still ran their whole handshakes at both ends.

**Wrong guesses.** The first was that clients left healthy validators whose statuses came late. Those were 4 to 20% as many as the true moves. The second was OpenSSL 3.0's certificate decoder, which takes only 0.1 ms of a handshake's 1 ms.
With 10,000 clients on 5 cores nothing showed, because there the clients' own handshake threads are the limit: 5,000 moves took 5,530 connections.

**Fix.** A listener accepts up to 128 sockets in a turn, which serves both SDKs. The C++ SDK closes an attempt's socket when it releases the attempt, so the validator skips it. The TypeScript SDK makes one attempt at a time for a move.

40,000 clients and 7 validators on 32 EPYC vCPUs, at 10,000 orders/s with proof `none`. Rows 2 and 3 alternated, and so did 4 and 5. Each pair, and row 1, had a host of its own.
"Over 8" means not within the seconds that the script watches.

| | Waited for the host's CPUs, s | Normal after the halt, s | After the kill, s | Failovers and failed attempts |
|---|---|---|---|---|
| Before C77 and [C78](c78-a-slow-host-starts-a-storm.md) | 46-77 | Over 8; 3; over 8 | Over 8 in all | Not summed |
| C78 alone | 282-443 | Over 8 in all | Over 8 in all | 278,000-291,000 |
| Both | 317-410 | Over 8 in all | Over 8 in all | 189,000-234,000 |
| Both | 1-4 | 3; 4; 4 | **5; 5; 5** | 142,000-152,000 |
| Both, with `--set threads.ingress=4`, the default from 8 cores on | 1-6 | 2; 2; 2 | **5; 5; 4** | 90,000-93,000 |

The earlier figure on a quiet host was [5, 7 and 6 s](../decisions/light-client-storms.md#40000-clients-with-the-longer-timeout-after-a-halt), which did not alternate with these runs.

**Open.** The target of 5 s holds without margin, and only on a quiet host. When other tenants took 10 to 25% of it, no version recovered. The fix then cut the attempts that timed out after the kill by more than half, but 26,000 to 31,000 orders
were refused as expired instead of 7,000 to 9,000, probably because new connections take more of a saturated ingress thread. With 7 validators on 32 vCPUs each has one such thread.

With four ingress threads, the p99 before the faults was 11 to 14 ms instead of 4 to 6. That was not traced. A guess is that a block's heartbeats reach a connection thread as one batch of sends, ahead of the promises.

**Tests.** `NetworkTest.AcceptsSeveralWaitingSocketsInOneTurn` and `CancellingAnAttemptClosesItsSocket`.
