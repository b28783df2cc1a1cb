# Executing a block before it is final

The three states described here became [two](two-states.md).

## Problem

At 150,000 orders/s on 21 hosts, a validator holds a block's batches 5.6 ms after the proposal. Finality comes at 23 ms and the
last verdict at 39. Only then did the 14 ms of execution start, and the execution thread had been idle all that time.

I had twice rejected speculation ([shared-verification.md](shared-verification.md), [slowest-validator.md](slowest-validator.md)),
because a verdict can still reject an order, any trader can cause that, and a rollback would stall the chain. The mistake was to assume that
the state that speculates is the one that has to recover.

## Options

| Option | Verdict |
|---|---|
| An undo log in the exchange | Touches every mutation of books, margin and liquidation, in the code that P2 rests on. Not built |
| Apply a final block up to its first undecided batch | No guess at all. But it overlaps only the apply step, about 6 ms, and reads must wait while a block is half applied. Not built |
| The live state speculates, and is copied back from the snapshot state after a wrong guess | No third copy. But a trader could stall results for the time of a copy, and reads would wait for finality, for ever during a halt. Not built |
| The snapshot state speculates | No third copy, but it must be repaired before the next snapshot, from the live state, which then pauses. Not built |
| **A third state, thrown away after a wrong guess** | The live path is unchanged and never waits for a repair. The result is a cache entry keyed by block hash and verdict hash |

The settler is shared, because its cache of stealth channels is expensive to fill. Its chain state is under 3 KiB, so it is
restored from an encoding. That also drops the cache, which a wrong guess could have filled under a wrong account index.

Verdicts that are already decided could be used in the guess. That would halve the wrong guesses and change nothing in kind, so every
envelope is presumed valid.

## Measurements

Four validators and the generator on 16 vCPUs of a busy machine, proof `none`, 40,000 traders, 80,000 orders/s, two alternating
rounds. Finality follows the proposal by only 4 ms there, which bounds the gain.

| | Finality p50 / p99, ms | Last verdict to result, ms | Peak memory, MB |
|---|---|---|---|
| Final only | 44.8 / 75.8; 47.4 / 76.8 | 11.5; 14.0 | 338; 342 |
| Speculative | 39.9 / 67.6; 43.8 / 72.7 | 8.7; 9.2 | 375; 372 |

21 validators on separate hosts, proof `none`, 150,000 orders/s, 8 s runs in sequence on the same hosts:

| | Finality p50 / p99, ms | Last verdict to result, ms | Validator process, vCPUs |
|---|---|---|---|
| Release 0.2.0 | 89.6 / 141; 88.1 / 137 | 14.9; 14.9 | 3.1 |
| Switched off | 87.6 / 136; 90.6 / 151 | 14.4; 15.1 | 3.0-3.1 |
| Speculative | 79.9 / 134; 76.3 / 131 | 2.2; 1.9 | 3.3-3.4 |

So it gains about 11 ms for 0.25 vCPUs. It does nothing for a cascade, whose blocks take longer than their interval: the crash's second is
at 406 ms, against 393 before. On hosts whose memory had never been touched, that second was at 893.

## Invalid orders

The pause of 100 blocks after a wrong guess let one bad signature every 5 s turn speculation off. Without a pause, one per block would make
the replica copy the state in every block. Tracking signers fails because keys are free. Speculation now uses decided verdicts, and from the second
invalid block on it waits for those of the affected lanes. My first version waited from the first invalid block, and the test
showed 5 of 20 blocks lost when verdicts come late. With an invalid order in each of 200 blocks, moving over four lanes, and verdicts ahead of finality, 196
guesses are right.

## The ledger's part of a cascade

One validator, proof `none`, 100,000 orders/s, 20,091 liquidations, three compute threads, built with `-O1` on a busy 32-vCPU machine with
AVX-512 IFMA. Extra processor time in the crash, from `perf`:

| Work | Seconds |
|---|---|
| Settlement | About 0.65 |
| Apply, on each of three states | About 0.15 |
| Archive | About 0.09 |

Settlement is the largest part, at about 6 µs per output, of which a third is curve arithmetic and the rest flat. In `execution_bench` at 150,000 orders/s
on four threads, eight blocks take 14-26 ms to apply and 18-38 ms to settle: each step fits the interval, and their sum barely does. Speculation runs them
in sequence, and nothing could be submitted until it ended. The live state then applied the same block again before the next one. Now a block that becomes final is
applied by the live state at once, while its speculation settles.

I could not show the gain. Three alternating pairs at a load average of 32 to 45 differed more within a version than between them. In the run above, at a load
average of 23, finality p99 was 148 ms in the crash's second and 85 to 156 in the others.

## Details as of release 0.6.0

| Then | Effect |
|---|---|
| That block becomes final with those verdicts | The result is signed at once |
| Another block becomes final, or a verdict rejects an order | The live state is rolled back: a copy of the replica replaces it, and executes the final block. Speculation then pauses for 50 times the rollback's duration |
| The block becomes final before its speculation ends | The next blocks are applied meanwhile. Only their settlement waits |
| The previous block has no result yet, or the replica is more than two blocks behind or encodes a snapshot | Speculation waits |

Reads, votes and snapshots never see a speculative state. One invalid order costs one rollback. If a second block has one
within 100 blocks, speculation waits for the verdicts of the lanes that carried them, until 100 blocks have had none. It then gains
only the time between those lanes' last verdict and the block's.
