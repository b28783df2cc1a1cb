# Numbers that showed order contents

## Problem

On a quiet chain `tuvalo_snapshot_bytes` moved by 39 for a resting order and by 85 for a fill. The leak test searched for marked
values, so it could not see a size.

## The test

Real processes differ in every counter from run to run, so comparing them needs a list of exceptions, and a new metric would join
that list. In the simulator, runs that differ only in order contents execute the same tasks at the same times, and everything can be
compared exactly. Two things had to be removed: batch digests choose the verifiers, so one validator runs alone while orders flow, and
a bucket of random tags has a random size, so the test asks for the bucket of all tags.

## What leaked

| Number | Found by | Fix |
|---|---|---|
| Snapshot size, as a metric and on disk | The report | Metric removed; padded to 256 KiB |
| A block's sealed updates on disk | The report | Padded to 32 KiB |
| `served_bytes_total`, which adds both when a peer catches up | Reading | Counts padded sizes |
| Processor time in microseconds, resident memory in pages | The test | Whole seconds; 32 MiB |
| The sum of the execution histogram | Reading | Each block rounded up to 1 ms |
| Cover blocks | Reading | One secret decides both trees |

The last was the worst. Outputs and update leaves drew their cover independently, and both roots are public. A real liquidation fills
both trees, while cover filled both in one block of 16,384, so cover made almost nothing deniable.

## Padding

No padding makes a growing state independent of its contents, short of reserving room for every order ever sent. Powers of two
would double the worst download. Eight sizes per doubling cost at most an eighth. The floor costs 32 KiB per block with an order, which is
268 MB over the retention period. Timing remains: the simulator gives every task the same cost, and real replies are not padded.
