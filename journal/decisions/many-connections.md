# 40,000 separate connections

## Problem

On 21 validators at 150,000 orders/s, p99 pre-confirmation was 326 ms on 40,000 connections and 44 ms on 168. One cause was
repeated key exchanges ([envelope.md](envelope.md)). The others are here.

## Status probes

A host of that cluster handles about 30,000 packets/s. By count, a load host's 5,000 idle clients took half of that: a request,
a reply and an acknowledgement each per second. An order after a quiet period added up to three probes: at once because the
height was old, after 15 ms without a pre-confirmation, and after 150 ms without a block.

| Option | Verdict |
|---|---|
| Probe less often | An expiry is at most 40 blocks above a verified height, so that height must be under 1.5 s old |
| The validator pushes a status each second | Two packets instead of three. Not built |
| Clients of a process share the newest result from any validator | A client would stay with a validator that is cut off. Not built |
| They share it per validator, with the time of its last frame (**chosen**) | A silent validator is silent for all, so failover is as fast as before |

A client takes the shared result only when its own probe is due, so a busy one is never ahead of its own updates for long. It
still probes its own connection every 10 s, when an order is unresolved for 500 ms, and when the epoch differs.

Four validators, 10,000 connections, 20,000 orders/s, profile `none`, three alternating runs on a busy host:

| | All TCP segments, thousands per second | Pre-confirmation p50, ms | p99, ms |
|---|---|---|---|
| Independent probes | 66, 75, 75 | 11.6, 4.8, 5.0 | 77, 28, 23 |
| Shared | 44, 55, 52 | 7.0, 2.3, 3.0 | 33, 10, 15 |
| Shared, and a send interval of 1 ms instead of 250 µs | 50, 49, 44 | 3.1, 3.2, 5.9 | 14, 16, 24 |

This helps only where one process holds many connections. Traders in separate processes still send their probes, and
`tuvalo load --independent-probes` reproduces that.

**What failed.** Clients that took the same result had the same deadline. When none had an update, all probed together before
the first reply: 155 probes where independent clients send 160. Each client's idle delay is now 75% to 100% of the setting.

## The probe at a first order

An order after a quiet period made the client probe at once, since its height was over 150 ms old. The outcome brings a newer
height anyway, so the 150 ms now count from the order. With 10,000 connections, independent probes and 20,000 orders/s on four
validators, TCP segments per order fell from 4.58 and 4.46 to 4.27 and 4.11, and ingress time from 89 and 80 µs to 79 and 73.

The idle probe each second stays. A client learns of a new epoch from it, and the old key is refused 1.8 s later. A pushed status
would stop released SDKs from probing, and the validator would then close them as idle.

## The ingress

A block's updates went out in one task, one system call per recipient, while promises waited. Now a task serves eight
recipients. Any other message to a connection first sends its pending update, so each connection sees the same order as before.
This gain was not measured alone.

A profile with 4,000 connections per validator showed nothing else to remove. The sweep for idle connections, a suspect, was
0.3% of the thread, and finding sessions in an ordered map 2.5%, which is now a hash table. The largest part is the kernel's cost
per packet. Promises and certificates were already verified once per process.

## Left as it is

A refused order on an otherwise idle connection opens connections to a third of stake to prove its drop
([drop-proofs.md](drop-proofs.md)). With 40,000 connections, a second of refusals at 150,000 orders/s would start over 100,000
handshakes. Sharing those connections within a process would hide that from the benchmark without helping separate traders.

Failover feeds overload in the same way. On a host with four times more runnable threads than cores, 20,000 connections
made up to 34,000 moves in a 6 s run, each a handshake, and up to a quarter of the orders expired, before and after these changes. Those
runs say nothing about latency. The whole change has no clean before-and-after figure on one machine.
