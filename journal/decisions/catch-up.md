# Catching up

## Problem

A validator with an empty disk must vote again within 15 s while the chain moves on, with 400,000 accounts and 1.1M resting
orders. Peers may lie, be slow or die, and serving must not slow them.

## Choices

**Store a result only once it is readable.** Storing at execution would let a validator with a wrong result write wrong
history and wrong snapshots, and would need a way to undo both. Waiting for a third of stake costs nothing on the trader's
path. An unreadable block stays in the batch log, which was synced before the vote, so a restart executes and signs it again.
The second copy of the state is fed from the same point.

**One scheduler for blocks, chunks and history.** It keeps a latency estimate per peer, allows four requests per peer, and
repeats a slow request at another peer instead of waiting for its timeout.

**Batches travel in reverse.** A block can exceed a frame. Sent newest first, each batch is authenticated on arrival by the
certified lane tip or by its successor, so a lying peer cannot fill memory before it is noticed.

**No announcements of what is pruned.** One rule covers pruned bodies, a missing epoch key and peers that will not serve: after
1 s without the next block, take a later snapshot if there is one.

**Results are not synced before they are signed.** That would put a second disk sync on every trade's path to finality. The
signed roots are synced once a second instead. A second root then needs a nondeterministic fault and a crash in that second.

## What the tests found

The first four came from real ledgers on a virtual clock, the rest from processes.

| Fault | Cause | Fix |
|---|---|---|
| After a restart of most validators, one said "caught up" 10 blocks below a finalized height | Peers reported what they had stored, and the last second is not durable | Peers report what they know to be final. The first quorum's value is a fixed goal, because execution always trails finality |
| With a third of messages lost, a validator stayed at one height for good | A download paused replay, and never finished before its snapshot was replaced | Replay pauses for at most 3 s. A later reply marks a peer's earlier requests as lost. Timeouts follow the peer's latency |
| It then advanced only in steps of 32 blocks | Far behind, it did not look at the live batches that it already held, so as not to start useless fetches | It looks without fetching. Only this last change made the test pass |
| Bodies reached 4.54 MB under a cap of 4.19 MB | The log was pruned to the cap once a second | It is pruned to leave room for twice the last second's growth |
| Repairing a disk with every file damaged took 107 s | Damage was noticed only when a height was read, one height per pass | A scrubber reads 64 heights a second. The same test takes 14 s, most of it load |
| Two downloads in two of three runs: 10.0 and 10.8 s to vote, against 6.3 s with one | The next snapshot appeared while the last was loading, and was exactly one interval ahead | A second download needs three intervals |
| A validator of another version downloaded one snapshot in a loop | A snapshot that did not decode counted as damaged | It stops with a message |

Reading the code for how it treats old validator sets found one more. A fetched block was checked against the set of the epoch
that it named, so a third of a set that had long since unbonded could certify a child of today's block. A block must now
belong to the epoch that follows from its parent.

## Where the time goes

One snapshot of 143 MB, on a shared 32-core machine. Downloading from three peers took 0.7 s when the machine was quiet and 1.5
to 1.7 s when it was not. Decoding took 2.2 s of processor time, mostly cache misses as 1.1M orders find their accounts, and
the second copy 0.3 s.

I had expected the download's syncs and the copy to dominate, and planned to decode straight from memory, and twice in
parallel. That would save under a second of 15, so I did neither. What decides the total under load is the replay of the blocks
since the snapshot.

With 4 validators, no proof cost, 400,000 accounts and 1.1M resting orders, an empty-disk validator voted again after 5.0, 3.6
and 4.6 s at an offered 50,000 orders/s, of which the busy machine finalized 41,500. Two of those replays ran at about 700,000
and 500,000 orders/s, going by the log's timestamps. At 150,000 orders/s the oldest snapshot would leave about 2.3M orders to
replay, which gives an estimate of 10 s. I could not offer that rate on this machine.

Whether serving raises the others' p99 by more than a fifth is not settled. All validators shared one disk with each other and
the cores with unrelated builds. In the quietest run, at 20,000 orders/s, the p99 of each second was 5 to 10 ms before any
fault and 3 to 12 ms during two of three rejoins. Just before the other, blocks stopped for 0.7 s and orders were refused. That
followed the deletion of the killed validator's data from the shared disk, which is my guess at the cause.

## History does not slow it

Two chains of 2 validators and 100 accounts were filled by deposits, then left idle. Six rejoins each, alternating:

| Stealth outputs | Height | Snapshot | Median time to vote | Resident memory of the returning validator |
|---|---|---|---|---|
| 5M | 3,400 | 0.09 MB | 0.34 s | 33 MB |
| 50M | 32,000 | 0.67 MB | 0.34 s | 37 MB |

The first run at 5M took 8 s, because it still had 171 blocks full of deposits to replay on a saturated machine. The snapshot
grows with the height, by about 20 bytes a block, and not with outputs. That is the evidence window, which ends at
72,000 blocks ([soak.md](soak.md)). An output takes 165 bytes on disk, padding included.

That state was too small to matter, so the run was repeated with 400,000 accounts and 1.1M resting orders: two chains of 2
validators, proof `none`, data in memory, no order load, on a busy machine. Medians of ten alternating rejoins each:

| Stealth outputs | Snapshot | Time to vote (range) | Processor time | Resident memory, returning and peer |
|---|---|---|---|---|
| 5M | 133.5 MB | 4.9 s (4.5-9.8) | 4.4 s | 1.18 and 1.25 GB |
| 50M | 134.1 MB | 4.6 s (4.1-5.1) | 4.2 s | 1.16 and 1.20 GB |

A first attempt measured one chain as it passed each count, 22 minutes apart, and gave 4.6 against 6.8 s. The machine's load had
risen by half in between. The 45M outputs between the two counts took 163 bytes each.

## Details as of release 0.6.0

1. **Collect.** The batches and verdicts come from memory. A batch that was evicted, or received before a restart, is read
   from the batch log, and peers' requests are served the same way. If one is missing for 100 ms, or the block is 8
   behind, the certified block is also fetched from a peer.
2. **Execute.** Opening, applying and settling are a pipeline on separate threads.
3. **Sign.** The validator broadcasts its signature on the result root.
4. **Certified.** With matching signatures from more than a third of stake, the result goes to traders and to the store.
   Nothing is stored before this, so the store never holds a result that only this validator computed.
5. **Quorum.** With signatures from a quorum, the certificate can go into a proposal. The store keeps the quorum only for a height that
   publishes withdrawals.

A signature is verified only when it completes a threshold, largest stake first. A validator that lacks signatures sends its
own again and asks for the others' every 200 ms, so a block finalized just before a halt is certified.

A snapshot is taken every `snapshot_blocks` heights (200 by default, fixed in the genesis), and 40 blocks into each epoch,
after which no block needs the previous epoch's key. The replica pauses there
to be serialized, so the live state never does. A snapshot is skipped if the replica is
more than 128 blocks behind, or if two earlier snapshots are not stored yet. It is stored once a block is 0.9 s newer than its own, so that a validator
that restarts in a halt replays a heartbeat of every account. Each snapshot, taken or downloaded, is decoded
before it supersedes an older one. If a taken one does not decode, the validator logs that and keeps the older snapshots with the bodies after them.

| A peer that | Costs |
|---|---|
| Is slow or dead | One delay of 300 to 500 ms, after which the request also goes to another peer. Faster peers get more requests |
| Sends bad data | That reply. The peer is skipped for 0.5 s, doubling up to 8 s |
| Lies about its height or snapshots | A request. Conclusions about the chain take more than a third of stake |
| Floods requests | Its turn. Peers are served in rotation, one request at a time, with 48 queued per peer. Requests for history wait apart, and slow the others by half at most |
