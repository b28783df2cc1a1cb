# K19: overload with many connections left orders unresolved

## Found by

The project's own measurements.

## How it showed

Four validators and the load shared four cores of a busy machine. Of 50,000 orders from 2,000 connections in 2 s, 16,693 were
unresolved after 60 s. In two later runs, 39,528 and 30,597 were pending after 20 s, and neither count had moved for the last 10 s.

## Cause

Blocks came at the full rate all that time. Clients that had left a slow validator started up to five handshakes each, and drop proofs
added more. Both ends computed handshakes in arrival order, abandoned ones too. Once the backlog exceeded the clients' timeout, nearly
every handshake finished too late and was replaced by another: one run had 27,515 such timeouts, and the TLS threads were the busiest.

From the code, the timeouts of drop proofs grew only with failovers. A client whose own validator answered discarded slower validators'
handshakes and statements without end.

## Fix

`HandshakeQueue` computes started handshakes first, then the newest, and none whose peer has left. The C++ client ends a handshake
when its link times out, not at twice that time. Both SDKs double a drop proof's timeouts when validators miss them.

## Tests

`HandshakeQueueTest.RetriesDoNotProlongABacklog` fails in arrival order, and `Handshake.IsNotComputedForAClientThatHasLeft` without the
check of the peer. `LightRecovery.ProvesADropAlthoughTheOtherValidatorsAnswerAfterEveryTimeout` and `sdk-drop-prover.test.js` fail
without the doubling.

With the queue and the shorter handshake, the same load on real processes was resolved within 8 s of its end, twice on one chain.
A later build, with the update checks of K13 and on a busier machine, took about 6 and 12 s.
Thousands of TypeScript clients, and 21 validators, were not run.

## Cost

Under a backlog, the oldest handshakes time out and are retried. A handshake takes one more system call. Such an overload still causes
about 12 connection attempts per client.
