# S4: output counts showed when a dead-man switch fired

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

On a quiet chain, public output counts gave a switch's timeout within 50 ms. Stops and liquidations showed in the same way.

## Cause

An idle block had no outputs, apart from one in 128, and any other had at least 32.

## Fix

From protocol version 3, every block has at least 32 outputs and 32 update leaves. More cover blocks would only have lowered the
odds.

## Tests

`PaddingTest.CountsDoNotShowWhenASwitchFiresFromVersion3` and `CountsDoNotShowWhenAStopFiresFromVersion3`, under both versions. The tester's script still exits with 1, but
vacuously: it counts a timeout as recovered if any block near it has outputs, and every block has. The test requires equal counts
in all blocks.

The script passes only if the blocks within 100 ms of a switch are usually empty. A stop's fill needs outputs in its own block, so with any empty block a watcher learns that no stop
fired there, and a padded one suggests that one did. Leaving only the switch's block empty would pass the script and keep that leak. The other way is to publish outputs on a fixed
schedule, in later blocks than their trades, which changes statements and their proofs ([K29](k29-padding-leaks.md)).

## Cost

Needs version 3. An idle chain writes 8.8 GB of outputs a day instead of 69 MB, on every validator and observer, and they are kept
for ever. That is calculated from 160 bytes per output, and an observer's index comes on top. A chain with an order in every fifth
block already paid it.
