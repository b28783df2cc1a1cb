# D32: after a power loss in a catch-up, a validator joined a shorter branch

**Found by** an independent tester (a model). A validator caught up toward height 318, served block 236, lost power and restarted at 217. Its peers returned on older disks
and built another branch up to about 240. It served their block 236, nobody wrote `fork-evidence`, and the chain halted.

**Cause.** A fetched block below the highest final one was left out of `fetched-blocks`, since that one commits to it. But the hash of block 318 cannot be compared with a branch that ends
at 240. Also, if the fork detector had no hash at exactly a new peer's height, it compared the last synced certificate, and ignored the hashes in between.

**Fix.** Every fetched block waits until `fetched-blocks` holds its hash. A new peer is compared at the highest known height that it has stored.

**Tests and runs.** `PowerLossForkTest.AFetchedBlockBelowTheHighestFinalOneIsComparedAfterTheRestart` and `PowerLossForkTest.APeerWhoseHeightIsBetweenFetchedBlocksIsComparedAtTheLowerOne`
failed before the fix. With it, the tester's script stopped the validator at each of 12 forks, and the ledger, catch-up and simulator tests pass. The script was not run again without the fix.

**Cost.** A catch-up below the highest final block also takes one sync for up to 32 blocks. It was not timed.

## A final block above a gap

A validator that knew a final block above the other branch's end, but no hash between the fork and that end, still joined. Recording more hashes cannot close that: it may never have had them.

**Rule.** Nothing in a gap below a known final block is taken from a peer until the peer has shown that block's certificate, or parent hashes have closed the gap. That covers fetched blocks and snapshots.
After a start, a peer is also not cleared for consensus while its compared height lies below such a gap. The block of the safety record now counts for that. The other branch grows, reaches the known height, and is then
compared as usual, so the validator writes `fork-evidence` without having executed a block of it.

After a power loss everywhere, an honest chain also has a final block above every peer's stored height. Its ancestors are in the batch logs of the quorum that voted for them, so the validator links them
from its own log, and asks peers for the rest by hash.

| Other option | Why not |
|---|---|
| Hold blocks at execution until they link | Blocks of the other branch that arrive out of order look like known final ones. So the gate is on the request |
| Prove the fork from a lower block with a later time or round | It gives evidence sooner, but fails for concurrent branches and wrong clocks, so the gate is needed anyway |
| Remember that some peer once confirmed the block | That peer may be the one that returns on an older disk. The answer is per peer, and is dropped when its stored height falls |

**Cost.** One round trip per peer before the first fetch below a gap. A peer that has passed the height but does not store it counts as agreeing after 2 s, as for snapshots; the backfill then compares.

**Tests.** `ShorterBranchTest`, which replaces the expected failure.
