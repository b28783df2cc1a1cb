# D32: after a power loss in a catch-up, a validator joined a shorter branch

**Found by** an independent tester (a model). A validator caught up toward height 318, served block 236, lost power and restarted at 217. Its peers returned on older disks
and built another branch up to about 240. It served their block 236, nobody wrote `fork-evidence`, and the chain halted.

**Cause.** A fetched block below the highest final one was left out of `fetched-blocks`, since that one commits to it. But the hash of block 318 cannot be compared with a branch that ends
at 240. Also, if the fork detector had no hash at exactly a new peer's height, it compared the last synced certificate, and ignored the hashes in between.

**Fix.** Every fetched block waits until `fetched-blocks` holds its hash. A new peer is compared at the highest known height that it has stored.

**Tests and runs.** `PowerLossForkTest.AFetchedBlockBelowTheHighestFinalOneIsComparedAfterTheRestart` and `PowerLossForkTest.APeerWhoseHeightIsBetweenFetchedBlocksIsComparedAtTheLowerOne`
failed before the fix. With it, the tester's script stopped the validator at each of 12 forks, and the ledger, catch-up and simulator tests pass. The script was not run again without the fix.

**Cost.** A catch-up below the highest final block also takes one sync for up to 32 blocks. It was not timed.

**Still open.** A validator that knows a final block above the other branch's end, but no hash between the fork and that end, still joins.
`ForkTest.KnownIssueD32AFinalBlockWithoutAncestorsIsComparedWithAShorterBranch` shows that for one that had not fetched those blocks, and so had not served them. By reading, the halt can follow as before.
Also by reading, a power loss leaves the same gap for served blocks of its last second, if they came from consensus, or if over 256 later ones displaced them from `fetched-blocks`.

No fix of that was tried, for lack of time. The design to try: keep each hash until its result is synced, record consensus's blocks too, and neither execute nor vote on a peer's blocks
while a higher final block cannot be linked to them. The last step needs care: after a power loss on many validators, an honest chain can also have a final block above every peer's stored height.
