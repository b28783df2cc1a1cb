# Traders' reads of account history

## Problem

A drop proof needs "the account's latest update at or below height H", and a trader who reconnects needs "my updates above
H". The state knows only each account's latest update height. Each stored update links to the one before.

## First version: walk the links in the store

There is no index by account. One read of one update decrypts that height's directory and rebuilds its Merkle tree. A request
could make 2,048 such reads, and each request was a task on the archive thread, which also stores blocks.

For pages, walking backwards costs one read per update and scanning forwards one per height, so the first suits a quiet
account and the second a busy one. Alternating between them until they meet costs at most twice the better one, and needs no
index. That part stayed.

I assumed that reads are rare, because drops are. That was wrong under overload, which is when drops come in bulk.

## How it failed

4 validators, no proof cost, 400,000 accounts of which 40,000 sent 25,000 orders/s, on a shared 32-core machine with a load
average of about 50. After 2 s the machine's other work pushed finality past the orders' expiry. Then:

| | First version | With the fix |
|---|---|---|
| Orders sent | 1,100,000 in 44 s | 660,000 in 26 s |
| Finalized | 27% | 99.98% |
| Unresolved at the end | 145,594 | 0 |
| Processor time of the archive thread | 40 to 44 s, with the set-up's 400,000 registrations | 1 s |

Drop proofs filled the archive thread, blocks were not stored, execution paused at its backlog limit, and more orders expired.
The two runs had different competing load (load average 50 and 41), so the second was tested less hard. A later run at a load
average of 70 dropped 180,256 orders and still left none unresolved.

## Fix

- The last 256 results, up to a million orders, stay in memory. Following a link there is a binary search.
- Reads run one per task, so storing a block waits for at most one. Before, it waited for every queued read.
- A read that has waited for 1 s is refused, and one request makes at most 512 reads of the store.

I made the three changes together and did not measure each alone. The first removes the cost; the other two bound what is left.

An index by account on disk would add a write per touched account per block, to serve reads of more than 13 s ago, which are
rare. I did not build it.

## Busy is not pruned

A refused read answered `unavailable`, like a pruned one, and the SDK gives up once a quorum has said that and 5 s have passed.
An audit of one overloaded validator (6 million orders, load average 80) found it: the SDK reported updates of 10 s ago as
missed, and about 10,000 orders as `unknown`. A new failure code would not decode in released clients, and an empty reply
means "there is no gap". So a busy validator now does not reply, and the client's timeout takes it to the next.

## Out of reads is not pruned either

A search that used up its 512 reads with nothing found also answered `unavailable`. That takes an account that was idle for
over 256 blocks and then busy for over 256, all older than the results in memory: a market maker that starts quoting through
another connection while this one is down. Every validator gives the same answer, so the SDK reported retained updates as
missed. It was found by reading. A search now keeps its two bounds and goes to the back of the queue. A per-account cache of
bounds across requests was the alternative, but the client rotates through validators, so each would start from nothing.

## Reads of the state

120 reads by a maker with 100,000 orders ran on the execution thread, and other traders' orders expired. The connection was charged
for each reply, but only afterwards, when all 120 were already queued.

| Where to read | Cost |
|---|---|
| The live state, in slices between blocks | A view must be of one height, so it cannot be sliced |
| The speculative copy | It holds blocks that are not final, and is not always there |
| A fourth copy | A third more memory and another apply per block |
| **The copy that takes snapshots** | Reads wait while it is serialized |

That copy now applies a block when it is certified, not once it is stored, and another thread writes its files, so a read never waits for a
disk. Because it holds only certified blocks, the queue of reads that waited for certification went away. Logins still read the live
state: a revocation could overtake an answer from the replica and leave the revoked key logged in.

A quota per account alone lets ten large accounts take ten times as much. Multiplying the charge by the number of readers leaves a
large debt after a crowd has gone. So one budget of 400,000 items a second repays all debts in equal shares every 10 ms. Bystanders' latency
under such reads was not measured on real processes.

## Details as of release 0.6.0

Updates of the last 256 blocks, up to a million orders, come from memory. Older ones come from the store. Accounts take turns. A request for updates that
waits for more than 1 s is refused as `over_quota`, and the SDK asks another validator.
