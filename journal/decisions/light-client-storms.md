# Reconnect storms of 40,000 light clients

## Problem

The load generator started 64 light clients at a time, chose their validators, and kept them from going direct. Real clients have none of that. Without the pacing, 40,000 clients on
7 validators and one 32-core host did not log in within 15 s in any of three runs. After 15 s the validators held about 200 connections, and had used 60 s of processor time. On 4 shared
cores, 5,000 clients never recovered from a 10 s halt: 98% of their orders still failed 17 s later, after 146,000 failed connections and moves.

`scripts/measure-light-clients` reproduces all of it.

## Causes, in the order found

A handshake with its login costs each end about 1 ms. So one move of all clients is 80 s of processor time, and every rule that moves them together is a storm.

| Cause | Change | Gain |
|---|---|---|
| A halt looks like a validator that is cut off, so each client moved five times in 10 s, and asked every other validator for its height | A status says `is_quorum_lost` if the validator hears over a third of stake but no quorum. The client then stays, and probes once a second | One move per client while the halt lasts. No gain in the start, and none in the recovery by itself |
| Retries came at least every 150 ms, and a validator that had finished the handshake was hedged like a silent one | Retries back off to 0.6 s with jitter. An answered attempt waits 8 times as long | None in the start: 0 of 8 shards were ready in three runs |
| Attempts waited in their own process's handshake queue, were hedged to every validator, and lengthened that queue | A client opens nothing while 64 handshakes of its loop await the process's threads | 10,000 clients start in 9.6 s on 4 shared cores |
| The quorum returns 1 to 3 s before its first recent block. All clients moved just then, and those with expired orders asked a third of stake | They stay for some seconds more, and wait for a heartbeat if blocks are coming | With 2,000 clients, normal after 6 s; before, not within 10 s |
| In the halt they left validators that refused every order, and at its end those whose status took over 45 ms | `HaltMonitor`: until 1 s after the eighth new block, only silence for 500 ms is a reason to move | Normal after 1 s; 3,800 failovers for 9,700 |

The first guess was that the validators lacked admission. They already compute the newest handshake first and skip abandoned ones. In the collapse they used 4 cores, and the clients' processes about 12.

## Result

One run each, on 4 cores that other work shared, with proof `none` and 1,000 orders/s. Validators and clients share those cores.

| | Before: 5,000 clients, 4 validators | After: 5,000 clients, 7 validators |
|---|---|---|
| All logged in | 5.0 s | 4.6 s |
| Cores that idle clients add to all validators | 0.10 | 0.17 |
| Pre-confirmation p99 of each second before the faults | 17 to 25 ms | 16 to 62 ms |
| Normal after a 10 s halt | Never | 2 s |
| Normal after the death of just under a third | Never | 3 s |

The final code has not been run with 40,000 clients. Eight times the idle figure is 1.4 cores.

## What a false report can do

`is_quorum_lost` is one validator's word. It counts only while that validator shows no new block, and the [check for a lag](../bugs/c63-lagging-validator-hides-updates.md) still causes one move within 1.8 s.
Two faulty validators in a row can hold a client for up to 36 s, during which it reports `stalled`.

## Not built

- **TLS resumption.** A client that reconnects goes to another validator, which has no session of it. A ticket key that validators share would let a faulty one pose as any other.
- **The queue check in TypeScript.** One of its processes holds few clients. That SDK has the halt rule in a simpler form, and it was not measured.

## What the measurement leaves out

The clients of a shard share a signature cache and a handshake queue. Separate hosts would have neither, and would reach the validators faster at the start.
