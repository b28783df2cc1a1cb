# A table of multiples for each frequent key

## Problem

With proof `none`, signature checks were a third of a validator's processor time ([cost-per-order.md](cost-per-order.md)). A check
computes sG - eP. The first term takes 52 additions from a table. The second takes as many, and 255 doublings, 15 multiples and
a square root: six sevenths of the whole. But 50 traders send 87% of the orders, and each validator signs with one key.

## Options

`crypto_bench` and a standalone probe on a busy Zen 5 EPYC, minimum of 100 or more repetitions, µs per signature. The keys are
frequent unless the row says otherwise.

| Option | 1 per call | 8 | 64 to 128 | Kept |
|---|---|---|---|---|
| Before | 34-36 | 8.0 | 7.1 | |
| A table per key, one pass of the generator's routine per key in a group of eight | | 3.1 with one key, no gain with eight | 3.0 | no |
| One pass per group, each lane selecting from its key's table | 25-29 | 3.5-4.1 with eight keys | 2.4-3.0 | yes |
| The same, 8,192 keys that are all rare | 34-37 | 8.7-8.9, against 8.4-8.6 in the same minute | 7.6-8.2 | |
| GCC's `-fschedule-insns -fsched-pressure` on top | 21-23 | 3.2 | 2.2 | no: the gain vanished whenever the machine was busy |

The first version gained little in a validator, 6.9 to 5.9 µs per order, because a call there holds one batch: about 30
signatures of a dozen keys. Two more changes address that:

| Change | Its own gain |
|---|---|
| Prefetch each table's next window | With caches flushed, calls of 24: 6.9-8.0 to 6.3-7.7 µs. A single signature with only L2 flushed: 34-38 to 29-33 |
| Small batches share a task, and wait to fill one while every thread is busy | Verification threads, per order: 4.4 to 3.9 µs with 4 validators, 6.2 to 4.5 with 21 |

The formulas are unchanged: the generator's routine takes other tables, and the existing doubling builds them. Each lane still
computes its own R, so verdicts stay exact. Not built, because each is new curve arithmetic: randomized batch verification;
wider windows, which would save a third; and spreading one signature's windows over the lanes, for about 8 µs per single check.

## Which keys

A table takes 65 KiB. There are 512 slots, so at most 33 MiB. Keys that share a slot compete by majority vote, and a table is built
at a lead of 64 uses. That bounds what a sender who changes keys on purpose can add to about 2 µs per signature, by calculation.
Building the table with libsecp256k1 needs 832 inversions, which would have stalled the core thread when all validators' keys
became frequent in one certificate. A lookup never waits for a lock, because its holder may be a thread of idle priority.

## What is left

A pass reads the whole table, so the gain depends on the cache: with everything flushed, a single signature costs 52-62 µs against
libsecp256k1's 66-75. A processor without IFMA or AVX2 gains nothing.
