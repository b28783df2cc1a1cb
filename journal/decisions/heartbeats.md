# Heartbeats: results certify state and absence

## Problem

No proof covered an account's state, or the absence of an update. So a read needed identical bytes from a third of stake, and every client asked
a third of stake for its latest update every 2 s. On 7 validators, 10,000 idle clients cost each 4,300 connections and a third of a core. For 40,000
clients on 21 validators that extrapolates to 15,000 connections each. No benchmark showed it, because the load generator turned the check off.

## Design

Each result has a `heartbeat_root` and a `markets_hash`. A heartbeat is a salted leaf with the account, the height of its latest update and the hash
of its valued view. An account has one every 896 ms of block time, and one in each block that updates it. The validator pushes the scheduled ones, and
holds the last period's trees in memory to answer reads. [docs/protocol.md](../../docs/protocol.md#heartbeats) has the rules.

Where this differs from [the paper design](protocol-version-4-formats.md):

| Paper | Built | Why |
|---|---|---|
| Leaves in the update tree | A tree of their own | A stored block must give paths for its updates, so it would have had to keep the heartbeats' hashes. Now history grows only by the header's fields |
| A period in blocks | 64 slots of 14 ms of block time | With slow blocks a client could not tell a late heartbeat from a withheld one. By block time the validator's own certificate proves that it owes one. 896 ms plus a block stays below the idle probe's 1 s |
| Scheduled only | Also with each update | Otherwise a read after an order waits 0.45 s on average, and a halt hides the last 0.9 s |
| The stored state, valued by the client | The valued view | The margin rules would exist three times. The other option was not measured |
| A homomorphic hash over open orders | Up to 128 orders in the view, and votes for more | See below |
| A secret phase | A hash of the account's key and stealth keys | One from the epoch secret changes at each epoch, which doubles one gap. One from the index counts registrations, and one from the id shows 6 bits of it to a watcher of the connection |

Rejected: a root that validators sign apart from the result. It would be off the path to finality, but needs a gossip protocol and a second
certificate, and a validator that restarts alone in a halt would have no proof.

### What still needed a third of stake

[Pages](list-pages.md) later removed this. The plan was to delete the reads by votes. At first they remained for unregistered accounts, more than 128 open orders, and used ids:

- An account may hold 131,072 orders and 16,384 runs of used ids. Hashing the runs takes about 0.2 ms (estimated), so 5,000 active gateways would cost each validator a core.
- A cache by update height is right only if nothing changes without an update, and a mistake there is a result mismatch.
- A sum of hashes can be forged with Wagner's algorithm. A lattice hash has 2 KB per account, and a curve point costs more than the order.
- A commitment on request, by an action or a record, fails in a halt, which is when a maker most needs the list.

Pages also removed the request offsets. The certificate relay stays for reads in a halt.

### Why the refusal search stays

The plan was to delete it. It finds the refusals of an account that is **not registered** ([K14](../bugs/k14-unregistered-refusal.md)), and heartbeats cannot prove those:

- Such an account has no state, so no heartbeat, and no later update links to the refusal. After a registration, the first update has `previous_height` 0, and heartbeats name only updates from then on.
- The refusal is a leaf of its block's update tree. The leaves are salted, and a result proves no absence from that tree. So only a third of stake can say that the 41 blocks of an action's life hold none.
- Recording the refusal in the state would let any key grow the state without a deposit.

Without the search, a refused registration or early order whose push was lost would end as `dropped`, and lose its reason. `RefusalSearchTest.FindsAnOutcomeThatNoDropStatementNames` and
`FindsAnOutcomeBelowADeliveredUpdate` check those two cases. It costs registered accounts nothing: an order that left after the registration starts no search
(`DownloadsNothingForAnOrderThatFollowedTheRegistration`).

### A validator that shows an old chain

A validator can send true heartbeats ever later, with an age of zero. The old check caught that by other validators' certificates. Now the client compares
block time with its monotonic clock, and moves once if they part by 1 s. Asking a third of stake at that point was rejected: an overloaded chain would
get eight handshakes from every client. After a move the estimate starts afresh, so two faulty validators in a row can keep a constant lag.

The first version of that check trusted fields of the status, and an independent tester (a model) hid updates without bound. It skipped a status whose height was not
the head's, which a validator can choose. And any age above 500 ms renewed a grace period, meant for the old blocks that become final after a halt. Now the check
compares the age that the client itself reports, on every push and status. In place of the grace, a lag must last 300 ms, and only a recent block ends a suspicion.

A first read waits for a heartbeat from after the client's start. The first version did not, and a faulty validator could then have hidden an update
between the heartbeat and the height from which updates are delivered, for good.

### The predicted funding rate is not published

It is the running mean of the premium, so two consecutive values give one block's impact prices, which are order contents (P5). A hash would not hide it either.
[Rounding does not help enough](predicted-funding.md).

## Cost

Processor time per block of 50 ms, from `execution_bench` on one thread of a loaded AMD EPYC, with 120 markets. Medians of three runs, in ms.

| Accounts, orders/s | Heartbeats | Views and leaves | The same with group prefetching | Tree | Per order |
|---|---|---|---|---|---|
| 40,000, 150,000 | 3,170 | 4.2 | 4.2 | 0.7 | 0.65 µs |
| 40,000, 400,000 | 4,610 | 7.5 | 7.4 | 1.2 | 0.43 µs |
| 400,000, 400,000 | 24,800 | 33 | 20 | 5.9 | 1.3 µs |

The fourth column is `apply_ms` less `follow_ms`, from a later run on a machine as noisy. The guess beforehand was 0.5 µs per heartbeat; it is 0.8 to 1.6, spread over
SHA-256, cache misses and allocation. Only the copy of the state that reports effects pays.

**This work is on the path to the result.** The views are read on the pool while the applying thread waits, and the tree is built beside the stealth outputs. A root that
lags by one block would take it off, but a halt would then hide the last block, and two copies of the state would have to pass views to each other. That was not built.

Seven validators and 40,000 light clients on one 32-core host, proof `none`, three runs each in turn. "Before" had the update check off and shared its probes, which no
real client could. With its defaults, 10,000 clients cost each validator a third of a core.

| | Before | With heartbeats |
|---|---|---|
| All validators without clients, cores | 0.95 to 1.02 | 1.38 to 1.51 |
| Added by 40,000 idle clients, cores | 0.69 to 0.92 | **1.79 to 1.90** |
| Sockets per client; bytes a second to each | 1; 85 | 1; 1,520 |
| At 60,000 orders/s for 5 s: pre-confirmation p50 / p99, ms | 1.3 / 10, 2.1 / 19, 2.5 / 25 | 2.0 / 14, 5.6 / 57, 2.3 / 24 |
| Finality p50 / p99, ms | 50 / 87, 55 / 94, 58 / 107 | 56 / 103, 78 / 142, 57 / 105 |

No order was refused or dropped, and no client moved. Each run's latency follows the time stolen from the host, which was 6, 50 and 32 s. Most of a push's bytes are its certificate.

## Costs elsewhere

- A light client learns of a drop up to 0.9 s later. A direct client still asks for statements, since it has the links.
- The first read after connecting waits up to 1 s, on a chain of over 256 accounts.
- A replay computes the heartbeats again, so an idle chain's history is slower to replay.
- Clients of one process no longer share probes. That option also kept thousands of starting clients from opening second connections. Without it, 476 of a shard's
  13,333 clients logged in on 3 cores, so the load generator now starts 64 at a time.
