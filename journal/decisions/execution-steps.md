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

## Three copies at 400,000 orders/s

On shared 8-vCPU hosts, each of a validator's three states cost 1.2 to 1.7 µs per order. The goal was half. **It is missed:** the three
states, opening and settling together fell by about a fifth.

`execution_bench`, g++ 12 -O2, jemalloc, load averages of 45 to 120. Runs on different cores differed by 2x, which hid every change. So the
builds under comparison ran at the same time on one core, measured in processor time. Two copies of one binary then agreed within 6%.
Figures are ms per block of 20,000 orders, medians of three. The last result root is the same in every build.

| Change | Measure | Before | After | Kept |
|---|---|---|---|---|
| One account lookup, prefetched orders and replay window, inlined key comparison, events taken after each action, a maker's positions indexed by market | Apply | 12.9 | 10.2 | yes |
| Two of the three states collect no effects | Their apply | 10.2 | 9.5 | yes |
| Each batch is opened into its own array, by a flattened decoder | Open; in a burst | 2.7; 9-12 | 2.0; 3-7 | yes |
| Possession proofs in vector batches of 16 | Open 300 registrations | 19.9 | 2.9 | yes |
| Prefetch the events and outcomes that an update gathers | Settle | 6.7 | 7.0 | no |
| A software pipeline that advances six later orders by one link each, instead of batches of 32 | Apply | 8.7 | 9.3 | no |
| `thp:always`, first repetition only, because the load then changed | Apply | 14.6 | 12.4 | no; its worst block took 175 ms against 88 |

The parts of the first row were not timed separately. An earlier run on separate cores put nearly all of its gain in the first four.

jemalloc returns a freed allocation above 8 MiB to the kernel at once. A burst's opened orders passed that size, and page faults were then
over half of their allocation's cost. The events of a block pass it at about 65,000 orders, which may be why the cost per order rose under
overload. The program now sets the threshold to 64 MiB. The evidence is indirect: lowering it to 2 MiB raised apply from 8.9 to 9.8 ms.

**Reordered streams** cost twice as much. With batches of 80 dealt over four lanes and no arrival ranks, apply took 25.7 ms, and takes 21.5 now.
Waiting actions leave the cache, and cancels that overtake their orders block ids. A B-tree of waiting actions gave 20.9, which is within the noise.
Prefetching each released run, tried together with the pipeline, gained nothing.

**The crash at 150,000 orders/s** hardly moved: apply 15.6 to 14.0 ms per block, 12.8 without effects, and settle 36 as before. About two fifths
of settlement is curve arithmetic, and most of the rest is SHA-256 and ChaCha20-Poly1305 calls on short inputs. Halving the liquidation budget
would spread it, but 11,000 accounts could then not be liquidated within ten blocks. Hashing many outputs in vector lanes is the untried step.

**The book of 1.1M orders** replays at 1.8, 2.5 and 2.7M events/s, against 4.5, 7.7 and 7.0M for the corpus in the same rounds. That is 0.33
to 0.40, and `measure_large_book` shows no gain from this pass. With `thp:always` it fell to 1.0-1.4M.

What remains of apply is flat, and much of it waits on prefetch instructions, so more prefetching does not help. The next gains need fewer bytes
per opened order and event, or two states instead of three ([speculative-execution.md](speculative-execution.md) has that trade-off).
Encoding and archiving updates was not changed.

## The crash second

The goal is a finality p99 under 150 ms in every second at 150,000 orders/s. **No change below showed a gain in that figure.**

The exchange's budgets spread the crash over 30 blocks of 6,000 to 9,000 outputs. Such a block costs about 95 ms of processor time on a busy
machine (three applies of 14 ms, and 48 to settle), against 27 before the crash. An output needs 1.2 µs of curve arithmetic, about 11 SHA-256 blocks
(0.4 µs) and 0.3 µs of encryption. That floor of 1.9 µs compares with about 2.9 now, so settlement has at most a third left to gain.

`execution_bench`, the builds side by side on one core, mean ms of the 40 blocks around the crash, with equal result roots:

| Change | Measure | Before | After | Kept |
|---|---|---|---|---|
| A note's key stream in one call, then Poly1305 (0.59 to 0.30 µs alone); bucket sorts; leaves hashed where they are made; parallel subtrees | Settle | 20.4-21.2 | 18.3-19.4 | yes |
| Linear search in the nodes of the review index and the liquidation queue | Apply | 8.0 | 7.6 | yes, though near the noise |
| Batched affine additions | Settle | | | Not built: at 64 outputs per task, six inversions cost what the additions save |

One validator on 6 vCPUs, proof `none`, beside the other build on the same machine. The crash's worst second was at 221 and 188 ms before, and at 253, 212
and 165 after. Seconds long after the crash reached 184-255 in both builds. In the crash, opening, three applies and settlement took 1.6 vCPUs,
and ingress and verification 2.4, so this set-up does not isolate execution. On 4 vCPUs the runs ranged from 161 to over 1,000 ms whatever the build.

Nice 17 for the replica, archive and snapshot threads gave 213 against 165 on 6 vCPUs, and nothing consistent on 4, so it was not kept. Background
priority would also let verification starve account reads. What remains is a smaller liquidation budget, or two states instead of three.

**400,000 accounts** showed three other costs:

| Change | Its own gain |
|---|---|
| jemalloc returns pages on a background thread | `madvise` was 5-7% of each state's thread while memory grew. Not timed end to end |
| A snapshot passes the exchange's encoding on in parts | 4% of the time, and one buffer of the snapshot's size |
| It walks 32 price levels in lockstep | 945-1,043 to 611-704 ms with 1.1M orders, two processes per core |
