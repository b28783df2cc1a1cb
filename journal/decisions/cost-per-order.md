# A validator's processor time per order

## Problem

With 4 validators and proof `none` on 8 vCPUs, the rate ended near 70,000 orders/s. The method here is `tuvalo bench` with 40,000
traders, each thread's CPU time over 5 s divided by the orders, and `perf`. The machine was a Zen 5 EPYC whose other vCPUs ran
builds, which slows the same code by up to half, so only neighbouring runs compare.

| Stage, per order and validator | Floor on an idle core, µs | Before, at 70,000 orders/s | After, at 80,000 |
|---|---|---|---|
| Half a check | 1.8: 87% at 2.4 and 13% at 7.1, and 0.45 for the empty proof | 7.0 | 3.9-4.0 |
| Open and settle | 0.9: 0.6-0.8 to decrypt what no check opened, and about 5 SHA-256 blocks of 37 ns | 1.5 | 1.25-1.3 |
| Apply, for each copy of the state | 0.5, all cache misses | 0.8, and 1.0 with snapshots | 0.85 and 0.85 |
| Log | 0.25 for the kernel, 0.1 to copy and checksum | 1.0 | 0.75 |
| Archive | 0.25: about 150 bytes encoded, encrypted and written | 0.6 | 0.45 |
| Core, with TLS and hashing | 0.7 for the bytes; the rest is per batch | 7.3 | 6.6-6.8 |

The last column includes other work of the same time on event loops, votes and the encoder.

## Changes

| Change | Its own gain | Kept |
|---|---|---|
| [Tables for frequent keys](frequent-keys.md) | Checks 7.0 to 4.9 µs, then 3.9 with shared tasks | yes |
| [Larger log writes](batch-log.md#larger-writes) | 1.04 to 0.74 µs | yes |
| Keep each order's id with its plaintext, so opening a block copies nothing twice and reads no envelope | Open, one thread, 7,500 orders: 1.25-1.78 to 0.76-0.98 ms | yes |
| A buffer for the encoder's small fields, with one function for the output root | Settle, one thread: 3.1-4.0 to 2.6-3.0 ms, and 21.1-21.7 to 19.1-20.2 in a cascade. Not timed apart | yes |
| `MALLOC_CONF=thp:always` | Page faults fell from 0.07 per order to under 0.03, but 21.3 µs in all became 21.5, and memory grew by 76 MB | no |
| One `SHA256_Update` per Merkle node instead of four | 120 to 97 ns in a probe, or 0.04 µs per order | no |

The result roots of `execution_bench` are unchanged.

## What is left

A cascade's settlement is a third curve arithmetic, and otherwise flat. SHA-256 is about 1.2 µs per order over all threads; no
library here hashes several messages at once. OpenSSL's parameter lookups add about 0.15 µs to each AES-GCM call, and avoiding
them needs a counter mode of our own. Link-time optimization was not tried: the time is in libraries, the kernel and cache
misses, not in calls between files. The largest part is the core thread's work per batch.

## With bundles

`tuvalo bench --validators 2 --observers 0 --traders 40000 --rate 80000 --even-flow --proof-profile none --connections 8 --set core_count=8` on four vCPUs of a loaded Zen 5, with `perf -g` on one
validator for 6 s. With two validators each checks half of the batches, as with four. A bundle has five orders on average. Each sample is charged to the nearest function of this project.

| Stage | Floor, µs per order | How it is counted | At `36601c9f` | Its largest parts |
|---|---|---|---|---|
| Apply | 0.25 | About 8 cache misses, overlapped, and 900 instructions; once | 3.0 in three threads | A price level and its directory, which were not prefetched below 32,768 resting orders |
| Open, settle, heartbeats | 0.5 | Half a heartbeat per order at this rate; about 12 SHA-256 blocks at 8 ns; 0.02 outputs | 1.7 | SHA-256 0.55, wake-ups 0.17, page faults 0.08 |
| Check half of the signatures and empty proofs | 0.8 | 0.13 rare keys at 7.1 and 0.07 frequent ones at 2.5, and 0.45 for the proof, all halved | 1.5 | Curve arithmetic 0.9, at its floor on this machine while the lanes are full |
| Match witnesses | 0.2 | 6 SHA-256 blocks and 350 bytes of AES | 0.85 | Wake-ups 0.25, SHA-256 and AES 0.2, copies and the allocator 0.25 |
| Log | 0.15 | 410 bytes with `O_DIRECT` | 0.65 | The page cache 0.44 |
| Archive | 0.15 | 95 bytes encrypted and written | 0.5 | The kernel 0.16, encryption 0.07, a second encoding of each update 0.09 |
| Sum | 2.05 | | 8.2 | |

The ingress, the core and the peer threads took 8.5 more, since each of two validators is a leader for every order. The profile is flat: no function has over 6%, and context switches are about a sixth of the whole.

| Change | Its own gain, µs per order | Kept |
|---|---|---|
| [Two states](two-states.md) | 0.85 | yes |
| [Huge pages for both](huge-pages.md) | 0.2 | yes |
| Prefetch a placement's book, directory, page and level in stages, and by the count of pages instead of orders | 0.08: the replica's apply of 7,500 orders 3.30 to 3.05 ms, and 4.60 to 4.23 with single orders | yes |
| [Batched hashing](batched-hashing.md) | 2.2 to 3.3 times faster per hash with AVX-512. Not isolated in a validator | yes |
| Encode each update once, for its hash, the archive and the trader | 0.06 in the archive, and about as much in the ingress | yes |
| Strip and restore padding with `memcpy`. GCC 12 copied a `std::span` byte by byte | 0.085 in the peer threads | yes |
| Hold checks up to 5 ms to fill a task, unless a block waits for them | None with two validators, whose batches fill the lanes. By count, a batch of four signatures, as with 21 validators, costs twice as much alone. Not measured | yes |
| Log the form without padding | It would save 150 of 410 bytes and about 0.15 µs. But a record's size would show the number of bundles to whoever has the disk, which the padded updates and snapshots hide | not built |
| Gather 512 KiB for a write of the log instead of 128 | The log thread took 0.61 against 0.65, within the noise, and a vote would wait for more bytes | no |
| `O_DIRECT` for the log | About 0.3, at the costs in [batch-log.md](batch-log.md) | not built |
| `-O3` without frame pointers in the exchange | 1-6% of the corpus's replay, within the noise | no |

### On one idle machine

`tuvalo bench --validators 4 --traders 40000 --even-flow --proof-profile none --duration 8` on a 32-vCPU AMD EPYC virtual machine, three alternating runs each. `aa956098` also has other changes:
pegs, listed pages in heartbeats, fewer batches and the new flow control. So no gain here belongs to one change. The times are one validator's threads from the second to the sixth second, in µs per finalized order. Every check passed.

| | `36601c9f` at 150,000/s | `aa956098` | `36601c9f` at 400,000/s | `aa956098` |
|---|---|---|---|---|
| Finalized per second | All | All | 141,000-198,000 | 213,000-240,000 |
| Refused; dropped | 0 | 0 | 47-58%; 0.9-3.1% | 38-44%; 0-0.6% |
| `speculation`, `execution`, `replica` | 2.7-2.9 | 1.6-1.7 | 4.0-4.2 | 2.3-2.4 |
| `compute` | 1.8-1.9 | 2.7-2.8 | 2.6-4.5 | 2.2-3.1 |
| `verification` | 5.4-5.7 | 5.2-5.5 | 6.1-7.6 | 5.6-6.8 |
| `dispatch`, `log`, `archive` | 2.2-2.3 | 2.1 | 2.0-2.2 | 1.5-1.8 |
| `ingress` | 6.6-7.4 | 7.2-7.7 | 4.1-5.3 | 4.7-5.7 |
| `peer`, `core` | 3.6-3.8 | 3.4-3.5 | 2.0-2.9 | 1.9-2.4 |
| The whole validator | 23.4-24.1 | 22.8-23.8 | 22.2-26.9 | 18.9-23.3 |
| The load generator's clients | 46-49 | 46-47 | 45-64 | 35-42 |

**Both targets are missed: 8 µs per order, and 400,000 orders/s.** At 150,000 the total did not fall beyond its range.

- **The profile above was of the wrong machine.** Verification costs four times as much here. That fits a processor without AVX-512, on which batched hashing does nothing either. The run did not record the processor's flags.
- **`compute` rose by 0.9.** It now opens and settles the blocks that `speculation` did, which was about 0.4. The rest may be the heartbeats' pages and the larger `PlaceOrder`, and was not profiled.
- **The generator is the largest term.** Its 64 clients take twice as much as a validator, against 11 µs with 8 clients and 1 ms between packets. At 400,000 only 3 to 4 vCPUs were idle.
  Even at 8 µs in each validator, that rate would take 27 of the 32 vCPUs before the observer.

The next steps, by size: the clients' cost per packet, the ingress, and rare keys' signatures without IFMA, where a randomized batch check would share the doublings.
