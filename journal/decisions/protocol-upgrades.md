# Changing the protocol of a running chain

## Problem

Release 0.3.0 had no protocol version. Streams, slim batches and the trading fixes all change execution, so a new binary
that replayed an old block would compute another result root. That is worse than a crash: a validator has usually signed the
old root already, and a second root for one height is slashable. A killed cluster may also be locked on a block that nobody has
finalized, and consensus must finalize exactly that block.

So the new release must know, from the chain alone, where the old rules end. Every validator must find the same height,
although each replays from another snapshot.

## What marks the switch

| Option | Result |
|---|---|
| An activation height in the configuration | Rejected. Operators of a killed cluster cannot know the last height that anybody signed, and a typing error forks the chain |
| The first epoch that the new binary announces has version 2 | This was the first state of the code, and it is wrong: replaying an old announcement gives it version 2, which changes `next_epoch_hash` |
| Each node reports its version in a record, and a quorum of reports ends the epoch | Rejected on paper. 0.3.0 carries records that it cannot decode, so a faulty validator could plant a report beforehand. A node that replays that block counts it, one whose snapshot is later does not, and they reach the quorum at different heights. A new chain could also announce epoch 1 before the reports, and refuse orders for 50 blocks |
| A second kind of key announcement | Works, but needs a new record, and the dealer must be told which kind to make |
| **Acknowledge the pending set under a new hash tag** | Chosen |

A key announcement holds a quorum's signatures on the hash of the pending validator set. The new release hashes that set under
another tag. An announcement with the old hash starts a version 1 epoch, and one with the new hash a version 2 epoch. No 0.3.0 quorum
ever signed the new hash, the test needs no state, and the dealer did not change by a line.

An epoch lasts an hour, and version 1 takes no new orders, so it must also end early. Fixing a pending set changes the public result,
which replay forbids. Instead, a version 1 epoch that is 44 blocks old has an implicit pending set: its own validators. That is derived
from the state, never stored or published, and has no effect until a quorum of new binaries deals it a key.

The planted report gives a general rule: a new field of the state stays at its default while old blocks execute, and new kinds of
records have no effect there. Otherwise snapshots of one height differ between validators.

## Later versions

A vote alone would be enough for safety, but old nodes must execute the vote too, so they cannot refuse a version that no
release has. One early vote would stop every node. A version therefore also needs reports of support from a quorum of both the
current and the next set. Reports are safe from version 2 on, because every node counts them. A node sends one only when the chain
holds another version for it, so they cost nothing between upgrades.

A validator that lacks the version withholds the epoch's key from itself as it stops. Shutdown is asynchronous, and without the key
it cannot sign a result under the wrong rules meanwhile.

Connections state a range of versions. Equality would have split the validators during a rolling installation.

## Measurements

Four validators on one shared and busy 32-core host, over loopback, proof profile `none`. Each is one run, apart from
the gap between the epochs, which is from four.

| Case | Result |
|---|---|
| 0.3.0 killed under 5,000 orders/s of `cascade`; one validator's snapshots deleted | It replayed all 338 blocks with no root mismatch |
| That cluster, from the start of 0.4.0 to version 2, in an epoch of 72,000 blocks | 1.6 s |
| The same with epochs of 60 blocks, after one validator had upgraded early and fallen 140 blocks behind | 2.6 s |
| Version 2 to 3 under 200 orders/s, with one validator stopping at the boundary | 49-50 ms between the two epochs' blocks, at most 92 ms between any two; 1,400 of 1,400 orders finalized |

## The committed sample

`tests/upgrade/write_sample.js` made it with release 0.3.0, which also supplied the expected values by restarting a copy.

- With 380 blocks of 50 ms it took 6.9 MB. Padded outputs and encrypted updates do not compress, so the size follows the block
  count. With 161 blocks of 120 ms it takes 3.5 MB.
- A random kill rarely lands between the lock and finality. The script pauses and resumes validators so that two of them see the
  certificate and none sees three commit votes. Their safety records showed a lock at round 67, and finality up to round 66.
- Its clock is set back to 2025, so no test host is behind it. libfaketime failed twice for that: it recursed into jemalloc at start-up,
  and without jemalloc the chain never started. A preloaded wrapper of `clock_gettime` and `gettimeofday` worked.

Two larger samples with other seeds, of 400 blocks and about 2,600 and 3,100 trades, also replayed with no mismatch. They are not
committed. With one version check removed on purpose (operators' withdrawals to the zero address), the replay test fails.

Release 0.5.0 is left in the same way; see [frozen-versions.md](frozen-versions.md).
