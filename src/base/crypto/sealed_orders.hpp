// The form in which a batch publishes its orders. The ingress encrypts them again under keys derived from the epoch
// secret, so no other validator needs a key exchange, and the bytes depend on nothing but the order count.
//
// Nothing here is authenticated: the batch's digest covers the bytes, and an entry that was altered before it was
// sealed fails to match its witness.
#pragma once

#include "crypto/epoch_key.hpp"
#include "crypto/order.hpp"

namespace tuvalo::crypto {

// What every validator needs of an order.
struct OrderEntry {
  ActionBytes action{};
  PublicKey signer{};
  Salt salt{};
  WitnessDigest witness_digest{};
  bool operator==(const OrderEntry&) const = default;
};
OrderEntry make_entry(const PlainOrder& order);
using SealedEntry = FixedBytes<sizeof(OrderEntry)>;

// What only its checkers need. Anyone can check the proof against the commitment.
struct Witness {
  Hash commitment{};
  Signature signature{};  // encrypted while sealed
  Proof proof{};
  bool operator==(const Witness&) const = default;
};
Witness make_witness(const PlainOrder& order);
using SealedWitness = FixedBytes<sizeof(Witness)>;

struct SealedEntries {
  uint32_t key_epoch = 0;
  FixedBytes<16> nonce{};
  std::vector<SealedEntry> entries;
  TUVALO_FIELDS(key_epoch, nonce, entries)
};

struct SealedOrders {
  SealedEntries entries;
  std::vector<SealedWitness> witnesses;
};

// Deterministic: the nonce is a keyed hash of the orders' fingerprints.
SealedOrders seal_orders(const EpochSecret& secret, uint32_t key_epoch, std::span<const PlainOrder> orders);

std::vector<OrderEntry> open_entries(const EpochSecret& secret, const SealedEntries& sealed);
std::vector<Witness> open_witnesses(const EpochSecret& secret, const SealedEntries& sealed,
                                    std::span<const SealedWitness> witnesses);

}  // namespace tuvalo::crypto
