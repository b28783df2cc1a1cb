# The cost of a message, a batch and a block

Set-up: devnets on 8 vCPUs of a shared Zen 5 virtual machine with IFMA, loopback, proof `none`, 1,000 traders, runs of 4 to
8 s. Compilers kept the machine at a load average of 30 to 100, so one binary's processor time moved by 15% between runs.
Small changes were therefore measured in *pairs*: an old and a new devnet of 13 validators at 1,000 orders/s, at the same time
on the same vCPUs, three times. The ratio within a pair repeats to about 2%. Latencies are p50 / p99 in ms.

## Problem

21 validators took 7.0-7.5 of the 8 vCPUs at 1,000 orders/s, and finalized at most 7,300-10,800 orders/s.

| Per validator and second, at 1,000 orders/s | Release 0.2.0 | Now | Floor |
|---|---|---|---|
| Packets with data | 2,300-2,500 | 2,600-2,700 | 1,850: to each peer batches, vote, commit vote and result vote per block, and 250 for promises |
| System calls | 15,900 | 10,900 | About 6,000: a send, a read and a wait per packet |
| of them `epoll_ctl`, `read`, `timerfd_settime` | 2,200; 1,450; 1,000 | 27; 0; 420 | |
| Verifier calls for a block's 48 or so signatures, counted from the code | One each | 9 per block | 7 |

System calls include the load generator's. The packet count presumably rose because a thread that is less busy combines fewer messages.

## Changes

| Change | Its own gain |
|---|---|
| Votes, commit votes and result votes are verified eight at a time | With 21 validators, signatures on the core thread went from about 24% of all time to 8%. In pairs of 13: 3-7% less time, pre-confirmation p50 12-22% lower |
| The event loop uses edge-triggered epoll, not Asio's reactor | Pairs: 3-5% less time, p50 10-14% and p99 8-12% lower. With 4 validators at 10,000 orders/s: the same time, p50 4-8% lower |
| A mesh has a timer only while frames wait. Small backlogs leave together. Keepalives follow the silence timeout | Pairs: 4-6% less time, 4-5% fewer packets, the same latency |
| The log's thread is woken for 128 KiB, a sync or a final block, not at every tick | Pairs: 2-5% less time. The log sync took 2.6-3.8 ms, against 2.7-3.2 |
| While checks wait for the host's cores, the batch interval grows twelvefold, not fourfold | See below |

A full batch of votes is verified at once, and the rest when they can complete the quorum. So the last vote waits for one
batch at most, also on a processor without IFMA. An invalid vote is found late and erased, and its sender can repeat it at the
price of one batch each time, as before at the price of one signature.

Asio registers a socket again for each wait, because its readiness wait must not lose an edge. `Socket` knows whether its last
read was short, which makes that unnecessary. Asio could instead read for us, but only into a buffer per connection
([tls-transport.md](tls-transport.md)). Three alternating runs of 21 validators had shown no gain at all, and neither had
`net_bench`; only the pairs did.

## The batch interval at saturation

Alternating runs, orders finalized per second:

| Validators, proof, offered | Fourfold | Twelvefold |
|---|---|---|
| 21, `none`, 22,000 | 16,500; 16,400; 14,900 | 18,800; 17,700; 18,700 |
| 21, `standard`, 4,000 | 1,680; 1,510 | 2,000; 2,060 |
| 4, `standard`, 24,000 | 17,100; 16,500 | 17,700; 17,400 |

The price is paid only in overload: with 4 validators the median pre-confirmation there went from 5 to 10-11 ms. From 22
validators on the limit falls, to fourfold at 64, so that the interval stays far below the SDK's 200 ms timeout.

## What did not help

| Tried | Result |
|---|---|
| A thread that hands a task to an idle loop runs it itself, between `ingress`, `core` and `peer` (commit `2b699ae`) | See below |
| No flush for verdicts, which then wait for a vote's packet | Pairs: 10% fewer packets and 0-2% less time, but finality 1.5-4 ms later |
| That, with deferred result votes and a deferral of 30 ms, as a mode for saturation | A fifth fewer packets. At 22,000 offered: 17,500, 17,600 and 20,100 finalized, against 18,800, 17,700 and 18,700. At 17,000, latency was lower in two of three |
| Two flush groups instead of ten | 13% more packets in one run, presumably because a peer then hardly ever skips its turn |

**Borrowing an idle loop** removes up to five of the six wake-ups between threads on the path of a pre-confirmation. With 4
validators and one peer thread, `core` and `peer` woke 30-40% less often. In pairs at 1,000 orders/s each, p50 went from
1.50-1.57 to 1.33-1.38 and processor time fell by 4%, but p99 was higher in two of three. At 8,000 each, with the vCPUs nearly full,
p50 went from 3.2-3.5 to 3.4-3.9 and p99 from 12-14 to 12-16. I suppose that a borrower is preempted while it holds two loops.
A wake-up is cheap on this machine, so the result may differ on hosts where an idle vCPU wakes slowly. It was not run there.

## Not built

- **Our own TLS record layer.** OpenSSL's overhead per record is about 4% of all time near saturation, beside 1.7% for AES
  itself. Three points are not worth a second implementation of TLS.
- **Signing with the batch signer.** A validator signs one statement at a time, and eight lanes cost as much as one library
  call. Nonces computed ahead would help, but would no longer be deterministic.
- **Overlapping the syncs.** The vote's safety record and the log are already synced side by side. The commit vote's record
  holds the certificate of the votes, so it cannot be written earlier.

## What is left

With these changes and those of [cost-per-order.md](cost-per-order.md), 21 validators finalized 17,700-21,200 of 22,000 orders/s offered,
alternating with 7,300-10,800 for release 0.2.0. Near that rate the core thread, which is also the network thread there, takes
46% of all time, and its profile is flat: the kernel 12%, hashing and TLS 9%, signatures 5%, ticks 3%, the allocator 2.5%.

**100 validators.** 100 whole validators without load make 20 blocks/s of virtual time in the simulator, which takes 46 s of processor time
for 60 blocks and the start (a shared machine, `-O1`, signatures replaced by a hash). The profile is flat: no function of a validator has
over 3%. Broadcasting heartbeats that have no probe, in place of one message per peer, together with caching the test for a suspected
leader, gave 50 s in one run: no gain above the noise. The broadcast stayed and the cache went. The simulator omits what grows fastest
on real hosts: about 170 vote and commit signatures and 200 packets each way per validator and round.
