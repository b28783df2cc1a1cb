# Where a pre-confirmation's time went

Set-up: 21 validators of unequal stake on separate 8-vCPU virtual machines, 150,000 orders/s, 40,000 traders, runs of 10 to
12 s. Hosts lose 0.1 to 3 vCPUs to other tenants, and which hosts changes by the minute, so p99 moves by a factor of five
between runs of one binary. Medians and stage means are steadier, and decided each choice. Latencies are p50 / p99 in ms.

## Problem

One round trip between validators took 2.0-3.5 / 6.4-12 with no cryptography, at the same traffic. The same trip in the node,
from a sealed batch to its promise, averaged 7 ms on the quietest hosts. I timed each queue on the way, with proof `none` so
that 21 verifier hosts sufficed. Means in ms:

| | Request waits for the sender's peer thread | for the leader's core thread | Leader's work | Promise waits for the leader's peer thread | for the sender's core thread | Pre-confirmation p50 |
|---|---|---|---|---|---|---|
| Before (first run on new hosts, which are slow) | 1.00 | 1.34 | 1.06 | 0.91 | 0.82 | 14.5 |
| No signature check before a promise | 0.68 | 1.15 | 0.43 | 0.72 | 0.68 | 10.9 |
| Also fewer passes through queues, with one host starved | 0.61 | 0.81 | 0.33 | 0.58 | 0.56 | 13.4 |
| The same, five later runs | 0.26-0.41 | 0.42-0.68 | 0.18-0.29 | 0.29-0.52 | 0.31-0.43 | 10.8-13.1 |

On other, warm hosts, with the `standard` proof, the earlier code gave 14.5-16.9, so the two changes gain about 3 ms together. The noise does not let me split
that between them more finely than the table does.

## The leader no longer checks a signature before it promises

A leader answers 5,000 requests a second, and each cost a 70 µs check on a core thread that was already 38% busy. The check
protects only the leader: a voter that has to fetch a tip rejects a bad signature, and the block fails.

I had rejected promising first, because a faulty lane could then cost each leader a block. It can, but only once. The
leader checks its block's tips a tick after proposing, and from then on checks that lane before promising. Six faulty
validators can fail 90 rounds that way in the life of the processes, as many as their own turns in
16 seconds. Moving the check to a pool was the alternative; it keeps the processor time and adds two thread hops.

## Fewer passes through the queues

Each coalescing step was a task posted to the back of its own loop: collect the inbox, drain the lanes, hand over the
outbox. A promise met 16 queues, and under load each pass waits for a burst of votes or batches. `Loop::defer` runs such a
step right after the current tasks, and a request or a promise leaves the peer thread after its own socket is read.

My first version tested "on this loop's thread" with Asio, which answers no between two handlers, so nested steps still
went through the queue. A unit test of the order found it after the runs above.

## What did not help

| Tried | Result |
|---|---|
| Batches every 2 ms, now that the leader has room | 11.3 / 33, against 11.9 / 32; finality 108 / 171 against 101 / 154 |
| Deferral of 20 ms | 11.4 / 36; finality 108 / 163 |
| CUBIC in place of BBR | Best of six in one series, and no different in the next |
| Delayed acknowledgements forced on every socket | The same packet count |
| The load generator sending every 1 ms, not 0.25 | A third fewer packets on its hosts, the same latency |
| Data on tmpfs, on the guess that the hypervisor serves disk and network on one thread | 10.8 / 29. The probe was no slower beside 66 MB/s of synced writes either, so the guess was wrong |
| Guest halt polling of 0.2 and 2 ms, so that vCPUs stay awake | Queue waits fell by a third, but more time was stolen: 12.5-14.1 at p50 |
| Idle-priority spinning processes, for the same purpose | Collapse. They were in another scheduling group, so they competed as equals; the run shows nothing else |

## What is left

The median is now two round trips of 2.5-3 ms, half a batch interval, and about 3 ms in the queues of three processes. The
tail belongs to whichever host is starved: its own traders wait, and 1% of orders is a fifth of one validator's share. The
SDK leaves a validator after 200 ms without a promise. Leaving one that is merely twice as slow as the rest would need the
client to know the rest, and was not built. One trip could be saved only by sending orders to the leader itself, which would
then send 3.3 MB to each of 20 peers within its slot.
