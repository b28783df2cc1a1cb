# Keeping a trader's actions in order

## Problem

In 0.3.0 only a connection ordered a trader's actions. In a halt, a client moved to a second validator, which refused the copies of
its orders and admitted its cancel-all. When blocks resumed, 9 to 12 pre-confirmed orders executed after the cancel-all and stayed
open. An older modify overwrote a newer one in the same way. Sending each order by several paths would have made that routine.

## Decision

The signed action carries a stream id and a sequence, and execution delays an action after a gap by up to three blocks.
[docs/streams.md](../../docs/streams.md) has the rules. The options below were compared by argument; only the chosen ones were built.

A bare sequence number has two faults. The chain cannot tell an idle trader's next action from one that overtook its predecessors,
because it has forgotten the stream. And after one refusal, everything that a busy trader sends waits until the gap times out.

| Option | Idle trader | Refused action |
|---|---|---|
| A new stream id after a pause | Solved, if the client guesses right when the chain forgets | Not solved |
| Fill the gap with a signed no-op | Not solved | One more order, just when orders are being refused |
| **Each action says how many predecessors may still arrive** (2 bytes) | It awaits none | The next action releases the rest, one round trip later |

| Question | Choice | Rejected, and why |
|---|---|---|
| A waiting action reaches its expiry height | It executes in that block | Waiting on falsifies drop proofs. Discarding it drops an order that was carried as promised |
| Too many actions wait | Skip the gap at once | Refusing the newcomer could refuse a cancel-all in favour of a lost order |
| Too many streams | Refuse; the account key has a reserve | Eviction lets an old action run after a later one. One shared limit lets a stolen trade key block its own revocation |
| Resumed actions, and `Register` | The client holds later actions back | Continuing the old stream reuses sequences that a crash kept out of the journal. An unregistered account has no collateral to back waiting state |
| Padding | Also every block in which a carried order can still execute | Otherwise 32 outputs in an empty block show that an action waited, so that it was no cancel, or that it filled |

## Cost

`execution_bench`, `normal_400k` (20,000 actions a block), clang -O1, one thread of a busy shared 32-core host, run alternately.
These are wall times of the apply step in ms per block. Both builds prefetch and copy the order id into each outcome.

| | First run | Second run |
|---|---|---|
| Stream table bypassed | 12.6, 14.2, 13.2 | 11.8, 10.9, 10.4 |
| With streams, all in order | 9.9, 9.9, 10.8 | 10.4, 13.7, 12.6 |

The noise, about 100 ns an action, hides the cost. In order, an action takes a search of its account's streams, usually one,
whose memory is prefetched with the account's. The out-of-order path was not timed.

## Tests of the tests

1,000 simulator seeds passed. With the table bypassed 30 of 30 fail, and 18 of 30 fail if an action may wait past its expiry height.

The devnet test of a halt was wrong three times: it passed with the table bypassed. Bots that only trade through a halt do not show
the fault, because an idle second validator admits the copies in order. Losing the copies was not enough either, nor was one
order against one cancel-all. It fails, 3 of 3, with 15 orders in separate batches of one lane and the cancel-all in another.

Drawing the stream id changed the validator ranking in a seeded client test, which then failed: three silent validators in a row
held all three connection attempts until the order expired. The client now starts a fourth and a fifth, after three times the delay.

## A later action passed a pre-confirmed one

The link tests dropped pre-confirmed orders in 4 of 96 runs on new seeds. I listed every way in which a stream skips a gap, and each could
skip an order whose promise was kept.

| Way | Fix |
|---|---|
| After a refusal, the client gave up all earlier actions, unless it had already seen a direct promise. A light promise, or one still on its way, did not count | It gives up only the refused action, and only once those before it are resolved |
| An account had more waiting actions than its limit, 64 for a small one. Arrival ranks can cause that within one block | Only the table's total is bounded, at the end of a block. The limits became weights |
| `awaited_count` saturated, which gave up everything earlier | 65,535 means all |
| A short expiry ended a successor's wait | An action that awaits another gets at least 4 blocks |
| The promise came late, after a failover, when the successor was about to stop waiting | The client does not report it |

The simulator now fails a seed in which an order is dropped although its promise was kept. That check found the last row, in about one of
1,300 seeds with many faults. It also showed that the third leader promised orders that expire before its block.

The price is that under lasting refusals, an account's actions wait three blocks, named cancels aside. Two designs were rejected by argument.
Waiting until the expiry needs no reasoning about time, but a cancel-all just behind a refused order would wait 0.4 to 2 s. Naming each refused
range in a later action would remove the wait, but needs more bytes in every action.
