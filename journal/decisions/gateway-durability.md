# A safe retry after a power loss, without a disk wait

## Problem

Release 0.3.0 wrote each order to its journal before sending, and synced once a second. The client order id existed only in
that journal. A test that kills the gateway and restores an earlier journal showed the result: the retry was accepted as a new
order. ccxt names every order, so any cost for named orders is a cost for all of them.

## Options

| Option | Result |
|---|---|
| Sync before sending, in groups | Not built. It puts a sync into every pre-confirmation, and the gateway's whole budget is 1 ms at p99 |
| Put a hash of the name in the action's salt | Not built. Updates show only the commitment, which also covers the lost expiry and stream position |
| Derive the order's id on the chain from its name | Chosen, in three steps |

**First, the hash alone.** The replayed updates show an accepted order with that id, so a retry finds it. This fails after an
outage longer than the retention of updates, about 7 minutes, which a power loss easily causes. The chain then still refuses a
duplicate id, but the first order accepted after an idle time trims its memory to 32 ids plus one per 500 USD.

**Second, a limit on unsynced orders of half that number.** I assumed that a trader with 5,000 orders/s is rich enough not to
notice. The benchmark's account has 10,000 USD, so its limit was 26. On a busy machine the syncs fell behind, and one run had an
added time of 776 ms at p50. The sync thread used 25 to 33 µs of processor time per order.

**Third, read the ids before sending anything.** An account snapshot now lists the ids that the chain remembers, and the
gateway stores those that it has not seen. The chain keeps up to 1,024 ids of an account's last 64 active blocks whatever its
collateral, so that became the limit, less 40 blocks for an order's longest life. The sync thread fell to 2 µs per order and the
backlog disappeared; its priority was raised in the same change. This step also fixed an answer that the second had left wrong:
a query for such an order said "does not exist", and now says "unknown".

**Fourth, refuse what cannot be proven.** After a power loss and an outage past the retention, other clients of the same account can
have pushed the id out of the chain's memory. I had thought that only a sync before each send closes this, but the case can be detected.
The chain forgets the least recently extended runs first and keeps 32. So nothing lost is forgotten if it still has a run made only of
the gateway's earlier orders, or fewer than 32 other ids. Counting runs instead of ids is wrong: clients with even and odd ids merge
their runs after the eviction. A record at a clean stop rules the case out.

Otherwise every named order gets -1007 until the trader acknowledges the outage. A timer would not do, since a retry can come at any
time. A killed process is treated like a power loss; the boot id would tell them apart, but not a restored disk.

## Consequences

- Hashed ids cost the exchange up to 2,048 runs per account, where a counter costs one.
- Binance's `orderId` can no longer be the id on the chain. It had to become a local counter anyway: other clients' ids broke
  paging by id, and liquidations had no id. Journals of 0.3.0 keep their ids, except foreign ones above the counter.
- Starting a compaction synced neither the old file nor the directory, so a power loss could keep later records and lose earlier
  ones. It now syncs both on the account's loop, once per 64 MiB. Syncs no longer share a thread with compactions.
