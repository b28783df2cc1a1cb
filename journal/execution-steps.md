# Keeping the sequential part of execution small

## Problem

At 400,000 orders/s a block holds 20,000 orders and has 50 ms, which is 2.5 µs per order. Decrypting, matching and
settling on one thread measured 2.1 to 3.0 µs, so there would be no room for a burst or for catching up.

## Decision

Only what reads or writes state is sequential. Decryption, decoding and records' signatures come before it, and grouping
by account, hashing and stealth outputs after it, both on a pool. Apply writes flat arrays of outcomes and events, with
no allocation per order. Note counters live in the state, not in the settler, so the copy that takes snapshots never
derives an output.

The replay window is one hash set per expiry height, holding 16-byte id prefixes. An id commits to its expiry, so a lookup
touches one set of about a block's orders, and expiry clears a set instead of deleting 20,000 entries. No other layout was
measured: the window was about 5% of apply in the first profile, and the exchange more than half.

An order whose expiry is more than 40 blocks ahead gets no outcome at all. Refusing it would be a wrong answer: its id has
no set to go in, so a later copy could execute an order that the trader was told had been refused.

## Measurements

`execution_bench`: 40,000 accounts, 120 markets, the `normal` workload, 40 blocks of 20,000 orders, system allocator, on
a 32-core AMD EPYC that other jobs kept at a load of 15 to 40. Nanoseconds per order, three repetitions each.

| Threads | Open | Apply | Settle |
|---|---|---|---|
| 1, first version | 726-785 | 620-729 | 712-772 |
| 4, first version | 258-273 | 654-719 | 319-329 |
| 1, final, busier machine | 1,100-1,178 | 770-794 | 1,039-1,079 |
| 4, final, busier machine | 325-357 | 749-772 | 429-465 |

This library's open and settle code did not change between the two, so their 30 to 50% is probably the machine's noise.

The one optimization: apply hands the exchange the next 32 actions to prefetch. Two builds that differ in that line alone,
run side by side, nine repetitions each: 676-802 ns without (median 763) and 549-833 ns with (median 676), about 11%. An
earlier comparison showed 28%, but its two builds were from different commits, so it does not count.

## Free registrations

Registering costs nothing and accounts are never deleted, so registrations could fill memory. Requiring a deposit first
makes every new trader wait for a quorum of attestations and retry. Evicting unfunded accounts breaks their chain of
updates, on which proofs of drops rest. Instead the chain admits 100,000 never-funded accounts, and only past that
requires a deposit first. An attacker can use up the allowance, and gains only that inconvenience.

## Latency of one block

At 150,000 orders/s a block took 20 ms from its last verdict to its result, on shared vCPUs. On one thread,
`execution_bench` gave 1.8 ms to open, 5.5 to apply and 8.5 to settle. Only apply is sequential.

| Change | Its own gain | Kept |
|---|---|---|
| [Eight derivations at once](vector-curve-arithmetic.md) | Settle 8.5 to 3.3 ms on one thread | yes |
| Hash each output where it is made, sort 8-byte prefixes, and build the output root while other threads hash the updates | Settle's time outside the pool, by `perf` samples: 3.7 to 1.3 ms per block around a crash | yes |
| Apply hands its block to the pool, not to the core runner | One thread hop of five. Not measured alone | yes |
| Prefetch the next opened orders, and read balances in a loop of their own | None visible in five pairs of runs, which were noisy | no |
| Huge pages, `MALLOC_CONF=thp:always` | Apply 3.0-5.9 against 3.7-8.0 ms, faster in all five pairs by 12 to 26%. On an idle host about 10%, with no visible gain in finality. A validator grows by 110 MB | no; an operator can set it |

Apply remains, at 0.5 to 0.7 µs per order. Its profile is flat and made of cache and TLB misses, many of them on the prefetch
instructions themselves. Applying a block before its verdicts are known would hide all of it behind the wait for them. That
needs a way to undo a block that held an invalid order, which any trader can send, and reads that never see such a block. It
was not built.
