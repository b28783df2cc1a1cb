# What snapshots and a returning validator cost the others

## Problem

Neither may raise the other traders' p99 by more than a fifth, with 400,000 accounts and 1.1M resting orders.

## A returning validator

Until it votes, a validator leaves itself out of the ring of checkers. Its peers left it in as soon as it followed consensus,
so its verdicts came only after another validator had stepped in. It now says so in its heartbeat. In the simulator, with one of
four validators not voting for 10 s, a peer stepped in for 106 orders before the change and for none after. The gain in latency
was not measured by itself.

## A snapshot

One of 121 MB takes 0.75 s of one core, to serialize, hash, encrypt and write it.

I expected its back-to-back chunk syncs to delay the log's sync, and added a pause of 30 ms after each chunk (commit dfbd9ed,
removed by 7a61fd8). A probe appended and synced 200 KiB every 25 ms beside such writers, on ext4 on a virtio disk, alternating.
The table has the sync's p50, p90 and p99 in ms.

| Writers | No snapshot | Back to back | With pauses |
|---|---|---|---|
| 1 | 1.0, 1.7, 8.9 | 1.0, 1.7, 3.9 | 1.0, 1.9, 4.8 |
| 7 | 0.7, 1.0, 1.9 | 0.8, 2.2, 7.4 | 0.7, 1.8, 7.1 |

Only one chunk is in flight either way, so the longest wait is the same. The pauses also delay each snapshot, and a returning
validator must replay those blocks. A slow or throttled disk was not tried.

## 21 validators on one machine

An idle 32-vCPU EPYC with one disk, proof `standard`, 400,000 accounts, 4,000 orders/s, one run of 36 s for each version. The
fill was offered faster than the machine could take it, so there were 0.7M resting orders and the snapshot was 110 MB. Nothing
was refused or dropped in these runs, and `check` passed. Each cell is the p99 of single seconds, pre-confirmation / finality,
in ms.

| Seconds | With pauses | Without |
|---|---|---|
| No event, median | 10.2 / 74 | 10.6 / 74 |
| A validator returns on an empty disk, median of two | 11.8 / 76 | 11.6 / 92 |
| The worst of each snapshot | 39-55 / 183-283 | 47-51 / 189-227 |
| The rest of a snapshot | 11-15 / 81-111, and one more of 26-36 / 154-241 | 12-17 / 97-120 |
| Time to vote | 3.9 s | 3.1 s |

The fifth is missed for snapshots. The worst second is the one in which all 21 serialize, with or without pauses, which points
to the shared processors and not to the disk. I did not confirm that with a profile.

Not tried: starting each validator's serialization at a different time, which keeps a quorum undisturbed but delays the
snapshot; and a cheaper encoder, since about half of the time goes to small appends, copies and page faults.

## 21 validators on separate hosts

The guess above was wrong: the bad seconds remain when every validator has its own host. 8 vCPUs each, no verifiers, 400,000
accounts, 1.1M resting orders, 25,000 orders/s, one run of 25 s per row after a first of 120 s. Each cell is the pre-confirmation
p99 of single seconds, in ms.

| Variant | Most seconds | Around each snapshot |
|---|---|---|
| As built | 23-36 | 69-110, for one or two seconds, in all twelve |
| The allocator never returns memory, in case freeing 140 MB stalled the process | 24-36 | 69-78 |
| Snapshots on tmpfs | 19-25 | No bad second |
| Pauses between chunks, for a quarter of the interval | 21-26 | None in the first snapshot, 44-85 in the second |
| Pauses for half of the interval | 19-25 | 55-103 |

So it is the disk path, not serialization, and pacing does not cure it. A pre-confirmation waits for no disk, which suggests that
the whole virtual machine stalls. But a probe's round trips rose only a little while every host wrote and synced 140 files of
1 MB (p99 8-12, longest 14-45 ms), and not while it deleted them. The mechanism is unknown, and the fifth is missed. Overwriting
one preallocated file per snapshot, with one sync and no rename or deletion, is the next thing to try.
