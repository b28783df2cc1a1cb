# Stopping at a fork

## Problem

Two of four validators returned on old disks and formed a quorum with a third that had been down. The fourth held the saved
withdrawal. When it returned, it found itself far behind, downloaded their snapshot and voted. Nothing compared the snapshot with
its own blocks. A fetched block with the wrong parent was discarded as one peer's fault, and the stall led to the same snapshot.

## Options

| Option | Outcome |
|---|---|
| Prove with the history accumulator that the snapshot extends the validator's last root | Needs the accumulator's inner nodes, which only observers store |
| Fetch the headers between the two before loading | Linear in the outage, before the validator may vote |
| Compare only during backfill | It votes on the fork until then. Kept as the last check |
| **Ask the offering peers for their certificates of the validator's own last heights** | One round trip. More than a third of stake must answer, which is the trust that the snapshot itself has |

Comparing only the certified height is not enough: blocks above it can be final with no certificate. So the end of each run of
final blocks is compared too.

## Not stopping by mistake

A stop that survives restarts is a tempting target. One peer's certificate counts only if its epoch is recent, because former
validators' keys cost nothing. Otherwise peers with more than a third of the current stake must contradict. A peer that lacks the
height counts as agreeing after 2 s, or a validator with the only copy of old history could never rejoin.

A wrong result for the *same* block, before it is certified, is still repaired from a snapshot. Nobody has seen that result, so there
is nothing to preserve, and the usual cause is the host's memory.

## The check chased the replay

Replay paused only once a download had begun. While the check was on its way, the validator therefore certified more blocks, and each
answer came back for a height that was no longer its last. With replies delayed by 60 ms, it replayed all 300 missed blocks and
never took the snapshot; on a busy chain that is every body that peers still hold. The simulator's test of snapshot transfers saw no
transfer in 11 of 17 seeds, and passed or failed with unrelated commits. Replay now pauses from the start of the check, for at most 3 s.
In one of those seeds the replay of 90 small blocks still ends before any download starts.

## Left open

Consensus accepts a later finality proof before it has the blocks in between, and votes while execution is within 30 blocks. Holding
votes until the gap is filled would close that window, but the gap can be hard to fill after a power loss on many hosts, and the chain
needs those votes then.
