# Which batches a validator keeps and accepts

**Problem.** The batch pool must be bounded against a faulty validator, and must never lose a batch that a lane needs. A
reading of `src/validator/lanes` found one way to lose such a batch and four ways around the bounds. The simulator had shown none of
them. Each was then reproduced by a test in `lanes_test.cpp` that failed before its fix.

| Fault | What the test showed | Fix |
|---|---|---|
| Eviction took a validator's own unfinalized batches after 20 blocks. If no peer had got them, nobody could serve them | No promise and no block for that lane after the network healed | At first, outstanding batches were never evicted. Now they are read from the log ([recovered-batches.md](recovered-batches.md)) |
| A digest does not cover the signature, and any peer could answer a pending fetch | One reply with a bad signature made a voter reject an honest block | Only a peer that was asked may answer. A copy from the lane's own validator is authentic without its signature |
| Old batches keep valid signatures, so any peer could send them as a relay | An evicted batch was stored again and charged to its honest lane | A relayed batch at or below the lane's evicted and finalized sequences is ignored, unless a block needs it |
| A batch named in a promise request counted as requested, which is free of the quota | 1,546 batches stored against a quota of 1,536 | Only a block's batches are free of the quota |
| Each promise request for an absent batch started a fetch that repeats for 2 s | 1,000 requests, 1,000 fetches | At most 16 such fetches per lane |

## Options not taken

- **Ignore every relayed batch at or below the finalized tip.** It is simpler, but a validator that trails by a block would
  drop batches that it still has to execute, and fetch them 40 ms later. Not measured.
- **Check each fetched batch's signature.** A block's tip vouches for its predecessors, and a finalized batch may be signed
  by a key that has since been rotated, so a valid chain could then never be collected.
- **Sign the lane again when a batch is evicted.** The header, and so the digest, would be the same; keeping it is the same
  thing with less code.

## Why the simulator missed the dead lane

Its recovery check asked only that each trader saves an order, and traders move to another validator. Three of four seeds
also have epochs of 50 or 64 blocks, and a lane signs its batches again once they are two epochs old. The check now requires
every honest lane to advance. That alone did not find the fault: with the fix removed, 200 random seeds still passed. A
directed scenario does find it: with long epochs, one validator of four that was cut off for 2 s voted again, but its lane
stayed dead for the 30 s that the test waits.

## The lane of a suspected validator

The new check later failed on `cluster` seeds 1036608 and 1084002. One honest validator voted, but its lane did not advance
for 20 s. Its outstanding batches had been lost in a network fault, its peers had to fetch them, and two faults in the
fetcher sustained each other:

| Fault | Effect | Fix |
|---|---|---|
| A fetch never asked a suspected validator, even the only holder | No other leader could include the lane while its validator was penalized | A suspected holder gets every third attempt |
| A fetch for a promise kept its backoff of up to 300 ms when a proposal needed the same batch | The validator's own proposal timed out, which doubled its penalty, up to 32 s | A proposal restarts the attempts, beginning with its proposer |

Either fix alone passes both seeds. Both are kept, since each fault has a test in `lanes_test.cpp` that failed before its fix.
With both, seeds 0 to 299 pass.

## What remains

A faulty validator can still fill its own quota with batches that every validator must store and a third must verify, and
can ask every peer to relay the same batch. Both cost capacity, not safety.

## An honest leader broke its promise

Two of about 100,000 whole-node seeds (1008251 and 1041205) showed it, and it would have been slashed. In the first, a
leader that had been paused made a promise while its finalized height was still 30 blocks old, then caught up before its
round. Retention is counted in heights, so the jump evicted the promised batches, and its block left them out. Batches under
an open promise are now never evicted, and both seeds pass. The 7,587 seeds run before had not reached the case.
