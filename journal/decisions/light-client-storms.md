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

## 40,000 clients

An independent tester (a model) ran `scripts/measure-light-clients --setup 18` on an otherwise idle 32-vCPU AMD EPYC machine: 7 validators, 10,000 orders/s, proof `none`. The commits alternated.
`de998ed3` adds an ingress thread and lower priorities for consensus. A dash means not within the 8 s that the script watches.

| Run | Commit | Start, s | Cores without; with idle clients | p99 before the faults, ms | Normal after the halt; the kill, s | Failovers | Dropped | Waited for the host's CPUs, s |
|---|---|---|---|---|---|---|---|---|
| 1 | `15b1bd7e` | 4.5 | 2.55; 3.54 | 5.6-7.0 | -; - | 226,785 | 18,783 | 37 |
| 2 | `de998ed3` | 4.9 | 2.68; 3.37 | 5.8-6.7 | -; - | 225,034 | 30,297 | 24 |
| 3 | `15b1bd7e` | 4.6 | 2.00; 3.28 | 4.8-5.8 | -; 7 | 211,645 | 27,693 | 10 |
| 4 | `de998ed3` | 4.4 | 1.86; 3.25 | 4.0-5.0 | -; - | 207,637 | 28,021 | 1 |
| 5 | `15b1bd7e` | 4.3 | 1.88; 3.20 | 4.2-5.1 | 4; 5 | 159,419 | 7,912 | 1 |
| 6 | `de998ed3` | 4.0 | 2.27; 3.06 | 3.8-4.4 | 5; 5 | 172,603 | 7,939 | 1 |

Idle clients add 0.7 to 1.4 cores, within the target of 2. The chain itself takes 1.9 to 2.7 more. The target of 5 s for both recoveries was met in two runs of six. Runs 2 and 4 left 2 and 9 orders
unresolved at the end of their 5 s drain. [C69](../bugs/c69-storm-after-a-halt.md) has the cause, and a fix that has not been run at this size.

60 TypeScript clients in one process, on 4 validators, failed over twice each in a 9 s halt, and all traded 0.3 s after it. While the only running validators had restarted and refused logins, each
made 5 failed attempts a second.

## What a false report can do

`is_quorum_lost` is one validator's word. It counts only while that validator shows no new block, and the [check for a lag](../bugs/c63-lagging-validator-hides-updates.md) still causes one move within 1.8 s.
Two faulty validators in a row can hold a client for up to 36 s, during which it reports `stalled`.

## Not built

- **TLS resumption.** A client that reconnects goes to another validator, which has no session of it. A ticket key that validators share would let a faulty one pose as any other.
- **The queue check in TypeScript.** One of its processes holds few clients. That SDK has the halt rule in a simpler form, and it was not measured.

## What the measurement leaves out

The clients of a shard share a signature cache and a handshake queue. Separate hosts would have neither, and would reach the validators faster at the start.

## 40,000 clients with the longer timeout after a halt

`15b1bd7e` and `d344cdbf`, which has [C69](../bugs/c69-storm-after-a-halt.md)'s fix, in turn on the same 32 vCPUs, with 7 validators.

| | `15b1bd7e` | `d344cdbf` |
|---|---|---|
| Normal after a 10 s halt, s | Over 8, over 8, 7 | 3, 3, 4 |
| Normal after 2 validators die, s | 5, 6, 5 | 5, 7, 6 |
| Failovers in the whole run | 181,000-197,000 | 153,000-171,000 |

The target of 5 s now holds after a halt, and not after the deaths. Each client still moves about four times in a run.
[C77](../bugs/c77-accept-queue-overflows.md) has the cause and later figures, and [C78](../bugs/c78-a-slow-host-starts-a-storm.md) a storm without any fault.
