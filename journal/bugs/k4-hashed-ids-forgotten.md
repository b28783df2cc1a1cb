# K4: a resent order with a hashed or random id executed twice

**Found by** reading the documented limit, and seen as [X12](x12-client-order-id-reused.md) by an independent tester (a model).

**Cause.** An account remembered as few as 32 ids with gaps, and any client's orders evicted them. The gateway forgot a name
after 100,000 later orders, and a new journal took every name for unused.

**Fix in the chain.** In version 3 no id outside 2^62 to 2^63 - 1 is ever accepted twice. Within that range, which the gateway's
hashes use, the chain remembers the latest 256 plus one per USD of collateral, up to 16,384, and only ids of that range evict
them. No bounded state can refuse unboundedly many hashes and also accept new ones. So an account that has forgotten one shows
the id 2^62 as used, for good, which needs no new field.

**Fix in the gateway.** It keeps the id of every accepted order. Ids leave the checkpoint in batches of 8,192, once a RocksDB
database in `journal/` has synced them, and the journal counts the batches, so a damaged archive stops the start. A journal that
is new or has missed updates trusts an unused name only if the chain has forgotten nothing, or still has one of the gateway's
ids from before the gap. Otherwise named orders get -1007 until `acknowledgeOutage`. They also wait while missed updates are
fetched.

**Rejected designs.** Closing gaps in the hashed range would refuse nearly every new order of a busy gateway, for good.
Ascending ids would lose the chain's refusal of a name after a restored backup. Keeping all ids in the checkpoint would rewrite
gigabytes at each compaction. The guard of [G27](g27-cold-backup-executes-twice.md) looked for ids that the journal lacks, and
found none if orders after the gap had evicted them.

**What nobody can tell.** `acknowledgeOutage` is the trader's word that no earlier order will be sent again: after it, a name
that both the chain and the journal lack is new. A journal from which release 0.4.0 had dropped orders needs that word once too.

**Fix for the SDKs and the terminal.** They have no such journal, so once the marker is set, version 3 refuses their unknown hashed ids with
`client_order_id_too_old`. Only a signed stream id from a reserved range lifts that, and only the gateway draws one. A flag in the action would
have changed a format, and validators of version 2 would have refused it during an upgrade. A check in the SDKs would have refused even the ids that
the chain can still tell apart. No order may have the id 2^62, which would set the marker.

**Tests.** `tests/gateway/gateway_names.test.js` resends an order after 109,000 later ones, and then with a new journal. Without
the kept ids, and without the chain's marker, the order was accepted again. Also `OutageTest` (its last four),
`UsedIdArchiveTest`, `ClientOrderIds.HashedIdsAreAlwaysAcceptedAndOnlyTheyEvictEachOther` and
`RandomIdsAreRefusedRatherThanForgotten`. `HashedIdsAreAcceptedOnlyWhileNoneIsForgotten` shows the second execution under version 2.
`tests/gateway/gateway_hashed_ids.test.js` resends through the TypeScript SDK and the terminal, which uses the C++ one.

**Cost.** Up to 20,480 hashed runs per account: 640 KiB of memory, and 320 KiB in a full account read. The gateway's disk grows
by an estimated 25 bytes per accepted order, for good, and each order takes a lookup in a Bloom filter; neither was measured. A
new journal of a busy account needs one acknowledgement. Under version 2 that is any account with 32 ids. An SDK program with hashed ids must change to
ascending ones.
