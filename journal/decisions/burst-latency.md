# Pre-confirming a burst

Set-up: one idle 32-vCPU EPYC machine, 4 validators, proof `none`, 4,000 traders on direct clients, and
`tuvalo load --rate 20000 --even-flow --duration 2 --burst 60000/50@1`. Three alternating runs of each build.

## Problem

The burst's p99 was 80 to 140 ms against a target of 60. A profile showed six or seven ingress threads busy, which is all those of two leaders,
for 60 ms after the clients had finished. A leader held its ingress lock for up to 36 ms of 50. Under it, it decoded each action,
computed its entry tag, copied its 440 bytes into newly mapped memory, and decrypted the envelopes of its own traders, key exchanges included.

## Changes

| Build | p99 in the burst's second, ms | Lock held, ms in the worst 50 | Lock held, µs per order on all validators |
|---|---|---|---|
| Before | 81, 137, 121 | 33, 35, 36 | 8.9, 14.4, 11.3 |
| **That work outside the lock; a request's orders move as one vector** | 45, 110, 52 | 19, 25, 22 | 6.2, 10.0, 7.2 |
| **Also: the client encodes a request once for all leaders** | 53, 89, 54 | 23, 25, 23 | 7.5, 9.2, 7.3 |
| Also: while replies are late but keep coming, three leaders take turns and each order goes to one | 87, 82, 75 | 18, 21, 22 | 8.4, 8.3, 7.1 |

The second round was slow for every build, with a send lag of up to 41 ms. The client's change gained nothing measurable, and stays because it only removes copies.

Taking turns should have cut each leader's work to a third. It cut the promises by 3%, probably because a client learns of the queue only
from late replies, when most of a 50 ms burst has left. It was removed.

## What is left

During the burst this machine has about 28 of its 32 vCPUs busy, so it cannot show further gains. Processor time per order of the burst, in µs:

| | All | Kernel | OpenSSL |
|---|---|---|---|
| Ingress threads, for 2.6 to 3 promises and one envelope | 13.8 | 3.7 | 4.1 |
| Clients' connection threads | 12.6 | 3.5 | 3.2 |

- A client still sends 1,112 bytes per order, and more in a burst, when overdue orders go to a third leader.
- The leaders' copies are written to their sockets before the ingress's. A packet's envelopes are sealed before any of them.
- The ingress still seals batches and encodes account updates under its lock.
