# The formats of protocol version 4, on paper

## Problem

Bundles, heartbeats, pruning, the bridge and makers' features all change signed or stored bytes, and must share one protocol version. This
entry fixes the formats together, so that a later part needs no second rewrite of both SDKs. The sizes are arithmetic. **What was built differs:** see [bundles](bundle-format.md),
[heartbeats](heartbeats.md), [segments](history-segments.md), [the bridge](bridge-process.md), [protection](maker-protection.md), [pegs](pegged-orders.md) and [linked orders](linked-orders.md).

## Bundles

Version 3 spends 160 bytes of entry and 224 of witness on an order, and 432 on its envelope. Only the action and the proof are the order's own.

```
BundleHeader (96 bytes)  signer: 32, account: 16, salt: 16, expiry_height: u48, expiry_time_ms: u48,
                         stream_id: u64, sequence: u48, awaited_count: u16, sub_account: u16, flags: u8, slot_count: u8
flags                    bit 0 requires_predecessor, bit 1 all_or_nothing. Other bits are zero
Slot (32 bytes)          kind: u8, then the action, padded with zeros. 1 to 128 per bundle

bundle_id      = H("tuvalo/bundle", chain_id || header || slots)
signature      = BIP-340 signature of bundle_id
commitment[i]  = H("tuvalo/order-commitment", bundle_id || u8(i))       the id of the order in slot i
proof[i]       = the stand-in proof of commitment[i]
witness_digest = H("tuvalo/bundle-witness", bundle_id || signature || proofs)[0:16]
promise leaf   = H("tuvalo/promise-leaf", bundle_id || witness_digest)
```

| Kind | Bytes after `kind` | Slots |
|---|---|---|
| Limit or market order | options: u8 (side, time in force, reduce-only, type), market: u16, client_order_id: u64, price: u48, size: u48, then max_slippage_bps: u16 and lifetime_seconds: u32 | 1 |
| Pegged order | The same with the limit as `price`, and offset_ticks: i32 for the last two fields | 1 |
| Cancel, modify, amend, cancel-all, switch, leverage, margin mode, margin transfer, protection settings and reset | As today, with u48 prices and sizes | 1 |
| Trigger order | An order, then a continuation: trigger: u8, trigger_price: u48, trailing_bps: u16, parent_id: u64, sibling_id: u64 | 2 |
| Authorize key (with its role), revoke key (with `cancels_orders`), withdraw, transfer | | 2 |
| Register | | 3 |

Prices are below 2^46 ticks and sizes below 2^40 lots already, so 48 bits lose nothing. A value past them cannot be encoded, and the SDKs refuse it by name.

**Every slot has a proof, a continuation too.** Otherwise the count of proofs beside the count of slots would show a large action. The public
`order_count` is the slot count, and the load report counts actions.

Options for the slot:

| Size | Result |
|---|---|
| 100 bytes, as today | 68 bytes of each are the header's fields or padding |
| Variable | About 22 bytes for an order and 11 for a cancel. Rejected: a batch's size would show the share of cancels |
| **32 bytes** | Holds the 95% of traffic that is plain orders and cancels, with 2 bytes to spare |

### Bytes per order

| | Version 3 | One order alone | Bundles of 8 |
|---|---|---|---|
| Client to ingress: 44 of session, 16 of tag, header, signature, slots, proofs | 432 | 380 | 188 |
| Client to each leader | 340 | 320 | 180 |
| Entry, to every validator: header, digest, slots | 160 | 144 | 46 |
| Witness, to guards and checkers: signature, proofs | 192 | 192 | 136 |

A validator is a guard for about 70% of batches, so it receives about 46 + 0.7 x 136 = 141 bytes per order, against a target of 170. The goal of 115
needs witnesses to go to checkers alone, as they already do above `max_guard_push_orders_per_second`: 46 + 0.38 x 136 = 98. An order alone gets no larger anywhere.

### What the public sees

A batch's size on validators' links shows its bundle count. That is no more than a watcher of those links sees today, since a batch's orders
arrive in one packet. But the published form must follow from the slot count alone:

```
BodyDigest      order_count: u32, content_hash, witness_hash, public_hash
published slot  ciphertext: 144, commitment: 32, proof: 128
```

The 144 bytes are the bundle's header and digest in its first slot and zeros in the others, then the slot, under AES-CTR. `public_hash` covers them.
Computing it costs each voter 144 bytes of AES and SHA-256 per order, about 0.1 µs with the processor's instructions. That is the term to measure first.
The alternative is that only checkers compute it, as part of their verdict; a batch with a wrong one is then wholly invalid. Ranks are per slot in the
block, run-length encoded, with ties inside 0.5 ms as today, so that a run does not show a bundle. Byte metrics report the padded size.

Verdicts name invalid slots. One bad proof or a bad signature invalidates its whole bundle, which keeps all-or-nothing simple.

### Execution and updates

A stream's sequence counts bundles. The replay window, the promise tracker and the credit ledger hold `bundle_id`. Cancels of orders that rested
before the block run first, in rank order. An all-or-nothing bundle needs an undo log in the exchange, so it is limited to cancels and post-only
orders, which cannot fill. That covers the replacement of a ladder, and needs only a check before any change.

```
BundleOutcome   bundle_id: 16 bytes of it, position: u32, results: list<(refusal: u8, event_count: varint)>
```

`OrderAcceptedEvent` repeats the whole order today. It stays, because a second client of the account has not seen the bundle, but in the slot's encoding.
An outcome is then 2 bytes and its event 33, against 45 and 42.

## Results certify state and absence

[heartbeats.md](heartbeats.md) and [epoch-checkpoints.md](epoch-checkpoints.md) record what was built in place of this section.

```
ResultHeader    ..., markets_hash: Hash, withdrawal_count: u64, withdrawal_root: Hash, heartbeat_period_blocks: u16
Heartbeat       account, height, salt, last_update_height: Height, summary_hash: Hash, open_orders_root: Hash
```

- The header of versions 1 to 3 ends with an optional whose first byte is 0 or 1. The values 2 and 3 announce the new fields, so stored headers keep their hashes.
- A heartbeat is a leaf of the update tree, with its own tag. An account's height is its secret phase modulo the period, so that each block has an even
  share. The count is padded to a power of two. At 400,000 accounts and 20 blocks that is 32,768 leaves a block, or about 6 ms of hashing spread over the pool,
  if `summary_hash` needs no valuation. So the summary is the account's stored state (balance, positions, settings, keys), and the client values it at the
  certified markets. That needs the margin rules in both SDKs; the other option, hashing the valued view, costs about 1 µs more per account. Measure both.
- `open_orders_root` is a sum of per-order hashes that each change updates, so it costs no pass over the orders. A list of pages is checked against it
  once complete. It needs a keyed or lattice hash: a plain XOR of hashes can be forged by a validator that chooses 256 orders.
- `markets_hash` covers each market's parameters, state, mark, funding index and predicted rate.
- An epoch proof gains `set_change_epoch`, the last epoch in which a key or stake changed. A client that has verified that set skips the epochs since.

## The bridge

`withdrawal_root` is the accumulator over every published withdrawal hash, in order of publication. The state of version 3 has none, so its tree starts
empty, and earlier withdrawals keep their proof files. A destination whose first 12 bytes are not zero is refused. The contract's statements are signed outside
consensus, by `tuvalo bridge`, so they are not part of the chain's formats. Bonds are released from a new record, `BridgeReport`, and not from attested
events as first planned: see [bridge-process.md](bridge-process.md).

## History segments

They were built differently from the paper design, and need no field in any format: see [history-segments.md](history-segments.md).

## Makers' features

| Feature | Field |
|---|---|
| Sub-accounts | `sub_account` in the header. Its account id is `H("tuvalo/sub-account", account \|\| u16)[0:16]`, with 0 for the account itself |
| Transfers | A kind of action, a `TransferEvent` and a note kind, none of which names the other side |
| Protection | Kinds of action, and a cancel reason and a refusal |
| Fee tiers | `MarketParameters` and `ChainParameters` keys. `FillEvent::fee` may already be negative |
| Good-till-date, pegs, trailing and linked stops | The fields above |
