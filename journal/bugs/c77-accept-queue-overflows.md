# C77: the accept queue overflowed when the clients of dead validators moved

**Found by** an independent tester (a model), who ran `scripts/measure-light-clients`: 40,000 clients needed 5 to 7 s, or over 8, to trade again after 2 of 7 validators died.

**Cause.** Failovers by cause and second, and the kernel's counters, showed it on 32 vCPUs. About 11,000 to 20,000 clients moved, but validators got 54,000 to 72,000 connections in 7 s, and `TcpExtListenOverflows` rose by
137,000 to 170,000 in each whole run. A listener accepted one socket in each turn of its loop, and the ingress threads were over 90% busy, so their turns were long. Connections therefore waited in the kernel's queue, which is
first in, first out and holds 4,096. That defeated the `HandshakeQueue`'s newest-first order: 17,000 to 35,000 attempts timed out, and were repeated.

Each client also hedges a slow attempt with up to four more. When one won, the others still ran their whole handshakes at both ends.

**Wrong guesses.** The first was that clients left healthy validators whose statuses came late. Those were 4 to 20% as many as the true moves. The second was OpenSSL 3.0's certificate decoder, which takes only 0.1 ms of a handshake's 1 ms.
With 10,000 clients on 5 cores nothing showed, because there the clients' own handshake threads are the limit: 5,000 moves took 5,530 connections.

**Fix.** A listener accepts up to 128 sockets in a turn, which serves both SDKs. The C++ SDK closes an attempt's socket when it releases the attempt, so the validator skips it. The TypeScript SDK makes one attempt at a time for a move.

**Tests.** `NetworkTest.AcceptsSeveralWaitingSocketsInOneTurn` and `CancellingAnAttemptClosesItsSocket`.
