# Client failover

## Problem

A trader must leave a dead or silent validator within 100 ms, yet 40,000 idle connections must cost little, and a slow machine
must not send every client from validator to validator.

## Options

| Option | Why or why not |
|---|---|
| The validator sends each block's header to every connection | 800,000 packets/s for 40,000 connections, where packets are the limit |
| A standby connection, already logged in | Saves three round trips, but doubles connections and logins. Later built for busy clients only, without logins (below) |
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

## A killed validator is first a silent one

At 150,000 orders/s a killed validator's traders needed 46-115 ms, though a reconnection is five round trips. The guess was
that logins took the time: each request paused its connection until a worker of the compute pool was free, and both sides
handled one signature at a time. Both now use batches, and the ingress checks up to 16 logins on its own loop. That changed
nothing measurable. A plain socket then showed the cause: the kernel frees a killed process's memory before it closes its
sockets, which took 32-52 ms for 175 MB. So the client must treat silence faster, and must know that the silence is not its own.

A busy client now keeps a standby connection and probes both. Seven validators and the generator on 16 shared vCPUs over
loopback, 40,000 orders/s, 40,000 traders, proof `none`; the busiest trader's validator is killed. Three runs each, in ms:

| | Slowest order | p99 in the kill's second |
|---|---|---|
| Release 0.2.0 | 65, 76, 112 | 35, 38, 80 |
| Batched logins | 79, 68, 79 | 46, 35, 44 |
| Also the standby | 49, 49, 41 | 17, 12, 10 |

With that validator paused instead, at 20,000 orders/s, the slowest order took 123, 109 and 84 ms before, and 78, 37 and 50 after.

Of what is left, 25 ms is the wait and the rest is logging in and resending. Pre-confirmed orders must be resent too, or a
new order could execute before them. A shorter wait would move during ordinary stalls that end sooner than a resend does.

The standby has no logins, because a login subscribes to updates and would double them. A validator that is catching up refuses
the `Hello`, which cost a moving client three round trips; now the standby finds that out in advance.

## Leaving a slow validator

A client's own pre-confirmation times do not show whether another validator would be faster, because they include the leader.
Two probes sent together do. A cumulative sum of their difference, less a tolerance, ignores noise and delays that both share.

| Risk | Answer |
|---|---|
| All clients go to the fastest validator | Each compares with one other, the next in its own random order |
| A client's own traffic slows whichever validator it uses | Each move quadruples the threshold. In a test of that case it moves twice in 20 s |
| A burst or one long pause causes a move and a large resend | A probe counts for at most 10 ms, so a move takes 12 probes |
| Under overload the idle standby always looks better | A refusal resets the sum |

The same set-up at 20,000 orders/s for 7 s, with the busiest trader's validator stopped for 5-20 ms every 10-40 ms. The client
moved once in each run, within 3 s. p99 of each of the last four seconds in three alternating runs, in ms:

| Release 0.2.0 | With the comparison |
|---|---|
| 16-20, 17-22, 17-22 | 6-7, 5-6, 7-8 |

There was no move in three runs of four validators at saturation, nor in three with a burst of 60,000 orders in 50 ms.

A probe passes through the validator's network and ingress thread only, so a validator whose consensus thread alone is slow
keeps its traders for 200 ms as before.
