# Client failover

## Problem

A trader must leave a dead or silent validator within 100 ms, yet 40,000 idle connections must cost little, and a slow machine
must not send every client from validator to validator.

## Options

| Option | Why or why not |
|---|---|
| The validator sends each block's header to every connection | 800,000 packets/s for 40,000 connections, where packets are the limit |
| A standby connection, already logged in | Saves three round trips, but doubles connections and logins. Not built |
| The client probes, at a rate that follows what it waits for | 2 packets/s when idle, and none while replies flow |

The client probes. On the virtual clock with 1 ms round trips, tests hold an order's pre-confirmation under 15 ms when its
validator dies and under 100 ms when it goes silent. Logins are pipelined ahead of the orders that need them, so a client with
thousands of accounts does not log them all in first. While orders wait, a connection attempt gets a rival after 25 ms, because
with 6 of 21 validators silent the next choice is silent one time in four.

## What failed

All figures are from `gateway_bench` against 4 local validators, on 32 cores shared with compilers (load average 25 to 65).

**Any frame postponed the probe.** Login replies kept the connection from looking quiet, so no status was requested, the
client's height grew old, and it declared a stall and moved, starting its logins again. The first guess, that a probe timed out
behind the logins, was wrong. The client now also probes when its height is old.

| Logins | Before | After |
|---|---|---|
| 40,000 on one connection | 43.8 s, 28 moves | 2.0 s, none |
| 400,000 on 8 connections | Unfinished after about 2 minutes | 6.9 s, none |

**The 500 ms connection timeout** discarded handshakes when 10,000 clients started on one loop, which needs about 5 s for them.

| Variant | Seconds | Discarded connections |
|---|---|---|
| 500 ms, doubling | 17.4 (one run) | 40,126 |
| The timeout in ten steps that stretch with a busy loop | 14.6, 13.7, 8.1; worst seen 37.6 | 19,324, 17,290, 10,606; worst 276,881 |
| 10 s for the first connection, with a rival after 3 s | 5.8, 4.9, 7.0 | 0, 0, 0 |

The last two rows ran alternately. Stretching did not help enough and was removed. The last row also stopped treating a late
status as a stall while connected, which had caused 2,045 of 10,000 errors in one run; the two gains were not separated.

**A burst outlived its expiry.** The expiry is fixed at submission, but one thread took over 400 ms to sign 10,000 orders, and
in one run 2,480 of them failed. The expiry now grows with the queue ahead of the order.

## On the real clock

With 21 validators at 3,000 orders/s on one machine (`scripts/measure-leader-faults`), the slowest order around each of 21
kills was pre-confirmed after 11-31 ms. Around pauses it took 86-140 ms, median 92-95: 72 ms to give up, and the rest to connect,
log in 48 accounts and get a promise. Two causes were removed. The probe timeout fell from 55 to 45 ms. And every move doubled
the timeouts for over 5 s, so a trader whose next validator also failed waited twice as long; now only a second move does.
Around 84 pauses and cut links the medians of four runs were then 76-84 ms, and their maximums 92-108 ms.
