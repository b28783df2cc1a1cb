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
