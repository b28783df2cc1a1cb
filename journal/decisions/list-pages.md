# Pages: one validator proves open orders and used ids

## Problem

A [heartbeat](heartbeats.md) held at most 128 open orders, and no used ids. Longer lists needed identical bytes from a third of stake, so a maker
could not list its orders in a halt with one validator left ([C37](../bugs/c37-halt-with-unequal-heights.md)). That path kept request offsets, digests, held
snapshots, snapshot fetches and a cache of confirmed answers alive in both SDKs and the validator.

## Options

An account may hold 131,072 orders and change in every block. The costs are estimates from 60 ns per listed order and SHA-256 at 1.5 GB/s.

| Option | Cost | Verdict |
|---|---|---|
| Hash the whole list with each update | 8 ms per block for one such account, for the price of one action | Unbounded |
| One page per market, hashed when it changes | The same, if one market holds the orders | Unbounded |
| A Merkle tree by client order id in the state | About 0.5 µs per change, in every copy of the state | A missed change is a result mismatch after a restart, and every rule of the books must report its changes |
| A lattice hash | 2 KB per account, and over 1 µs per change | Too slow |
| Hash the list only in scheduled heartbeats | 0.07 cores for 1.1 million orders | A halt hides the last 0.9 s, which a maker needs most |
| The same, and the client replays the later updates | None more | The order rules would exist three times |
| **The same, and each later heartbeat commits to the orders that its block's events name** | One lookup per event of a large account | Chosen |

A page is a pure function of the state and the block's effects, so nothing is cached, stored or migrated. The client's merge knows no trading rule: it removes ids and adds
orders. The validator already held a period's heartbeats.

## What it relies on

Every change of an open order has an event with its id. The exchange's property test checks that after each step. The one exception is a bulk cancel past the block's budget,
whose events follow later. The account's next page names those orders too. `list_pages_test.cpp` compares merged pages with the state.

If that rule were ever broken, a read would be wrong for at most 0.9 s, and validators would still agree.

## Costs

- A heartbeat has 31 more bytes and one more hash.
- Every open order and run of used ids is listed once per period, whether or not its account is active. That is proportional to the state, as a snapshot is.
- A deferred bulk cancel names its ids in one page. At first it listed its account in every block ([C67](../bugs/c67-deferred-cancel-lists-every-block.md)).
- A read of a busy large account carries up to 19 certificates, and always its used ids, at 16 bytes per run.
- A merged list can name ids that the chain forgot within the last 0.9 s. They were used.
- Reads are now served on the ingress's loop, so the shared read quota moved there from the ledger.
- Only heartbeats serve reads now, and a validator gets them by executing blocks. One that restarted in a halt within 18 blocks of a snapshot, which is 9% of restarts, would have lacked
  some accounts for the whole halt. So a snapshot is stored one period after its block. Heartbeats for all accounts in the block after a snapshot would have cost 40 ms each time.

## Measured cost

An independent tester (a model) ran `execution_bench --benchmark_filter=list_resting`: a million resting orders and no new ones, 54 blocks, one thread's processor time on a
loaded AMD EPYC host. The ranges are of two runs.

| Accounts that share the orders | Mean per block | Worst block | Pages per block |
|---|---|---|---|
| 1,000 | 7.6 to 8.0 ms | 11 ms | 2.7 MB |
| 100 | 9.2 to 10.4 ms | 17 to 18 ms | 2.7 MB |
| 8 | 14 to 18 ms | 89 to 113 ms | 2.7 MB |

That is 140 to 320 ns per order and 0.15 to 0.35 cores, two to five times the estimate. A validator holds 49 MB of pages. An account's list is one piece of work on the block's path, and a
trader can choose its slot by trying keys. So whoever funds the 4.2 million shared orders, for 1 USD each, can put about 1 s of work in one block of each period (C68, open).

### Faster, and still without a budget

Three changes keep the pages' bytes. A listing sorts 16-byte keys and not 96-byte views, and walks an account's lists together. The ids of a deferred bulk cancel are no longer looked up. Long lists go to different
tasks, where 128 accounts used to share one. The same benchmark, three alternating runs on one thread of a loaded Intel Xeon, which does not show the third change:

| Accounts | Worst block, ms: before | After | Mean per block, ms: before | After | Worst block of a cancel of 500,000 orders, ms: before | After |
|---|---|---|---|---|---|---|
| 100 | 30-35 | 14-15 | 17-19 | 8.3-8.5 | 132-141 | 52-55 |
| 8 | 147-151 | 52-54 | 26 | 13-14 | 138-151 | 55-60 |

The largest remaining term is following the orders' links. A bound needs another rule, and these were weighed by reasoning:

| Design | Why it was not built |
|---|---|
| Each page lists a slice of the account's orders | At 8,192 orders per block, a million take 6 s. A read needs the certificates of that whole time, and a snapshot must wait as long. It changes both SDKs |
| Assign the slots by load | A block still lists an eighteenth of all orders, and an account's slot would show the others' sizes |
| Cache the page of an unchanged account | One action per period defeats it |

The public sees only the salted leaves' root. A pushed heartbeat has a fixed size. The size of a reply shows the account's list length to whoever watches that connection, as it did before.

A validator that restarts while no quorum is reachable serves no client at all, so the late snapshot helps only once it has heard a quorum.

## What was deleted, and what stays

The read by votes is gone from both SDKs, with four requests and replies. More than a third of stake still decides `unknown_account` and `not_authorized`, which nothing can prove.

The search for an unregistered account's refusals stays too. No update links to them, and a link would need state for accounts that have paid for none. No registered account uses it.

The certificate relay stays. If the only validator with the last certificate dies in a halt, the others cannot prove the client's latest update without it.

A client no longer falls back on its last answer when the only reachable validator forges. The read fails with the last height and its age.
