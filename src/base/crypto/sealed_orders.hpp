// The form in which a batch publishes its orders. The ingress encrypts them again under keys derived from the epoch
// secret, so no other validator needs a key exchange.
//
// Every slot has an entry and a witness of one size, so the published bytes depend on nothing but the order count. A
// bundle's first slot holds its BundleEntry and its signature. The other slots hold pseudorandom padding there, which
// validators leave out of what they send each other.
//
// Nothing here is authenticated: the batch's digest covers the bytes, and an entry that was altered before it was
// sealed fails to match its witness.
#pragma once

#include "crypto/bundle.hpp"
#include "crypto/epoch_key.hpp"
#include "crypto/single_orders.hpp"

namespace tuvalo::crypto {

// What every validator needs of a bundle, apart from its slots.
struct BundleEntry {
  BundleHeaderBytes header{};
  PublicKey signer{};
  Salt salt{};
  WitnessDigest witness_digest{};
  uint8_t slot_count = 0;
  bool operator==(const BundleEntry&) const = default;
};
BundleEntry make_entry(const PlainBundle& plain);
// A BundleEntry or padding, more padding, and then an ActionSlot.
using SealedEntry = FixedBytes<160>;

// What only a slot's checkers need. Anyone can check the proof against the commitment.
struct Witness {
  Hash commitment{};
  Signature signature{};  // encrypted, or padding
  Proof proof{};
  bool operator==(const Witness&) const = default;
};
using SealedWitness = FixedBytes<sizeof(Witness)>;

// Where the padding of a batch is, and what generates it. It shows the bundles' sizes, so it never leaves the
// validator set, and is no part of any stored or published encoding.
struct PaddingLayout {
  FixedBytes<16> seed{};
  std::vector<uint8_t> slot_counts;  // one for each bundle
  TUVALO_FIELDS(seed, slot_counts)

  size_t count_slots() const;
};
using PaddingLayoutPtr = std::shared_ptr<const PaddingLayout>;

struct SealedEntries {
  uint32_t key_epoch = 0;
  FixedBytes<16> nonce{};
  std::vector<SealedEntry> entries;
  TUVALO_FIELDS(key_epoch, nonce, entries)

  bool has_bundles = false;   // If false, each entry is an OrderEntry. The batch's encoding records it.
  PaddingLayoutPtr layout{};  // Null unless the entries were sealed here, or arrived without their padding.
};

struct SealedOrders {
  SealedEntries entries;
  std::vector<SealedWitness> witnesses;
};

// Deterministic: the nonce is a keyed hash of the bundles' fingerprints.
SealedOrders seal_bundles(const EpochSecret& secret, uint32_t key_epoch, std::span<const PlainBundlePtr> bundles);

struct OpenedBundle {
  BundleEntry entry;
  uint32_t first_index = 0;  // of its slots in the batch
};

struct OpenedBundles {
  // They cover the slots up to the first entry with an impossible slot count, which only a faulty ingress seals.
  std::vector<OpenedBundle> bundles;
  std::vector<ActionSlot> slots;

  BundleView get_view(const OpenedBundle& bundle) const {
    const auto& [entry, first_index] = bundle;
    return {entry.header, entry.signer, entry.salt, std::span(slots).subspan(first_index, entry.slot_count)};
  }
};

// Empty unless sealed.has_bundles.
OpenedBundles open_bundles(const EpochSecret& secret, const SealedEntries& sealed);
// Empty if sealed.has_bundles.
std::vector<OrderEntry> open_single_orders(const EpochSecret& secret, const SealedEntries& sealed);
// Decrypts the signatures.
std::vector<Witness> open_witnesses(const EpochSecret& secret, const SealedEntries& sealed,
                                    std::span<const SealedWitness> witnesses);

// `layout` is that of the entries or witnesses. Witnesses also lose their commitments, which follow from the entries.
Bytes strip_padding(const PaddingLayout& layout, std::span<const SealedEntry> entries);
Bytes strip_padding(const PaddingLayout& layout, std::span<const SealedWitness> witnesses);
// Both return nothing unless `stripped` has the size that `layout` gives it. The commitments are zero.
std::optional<std::vector<SealedEntry>> pad_entries(const PaddingLayout& layout, ByteView stripped);
std::optional<std::vector<SealedWitness>> pad_witnesses(const PaddingLayout& layout, ByteView stripped);
// The size of the result of strip_padding().
size_t count_stripped_entry_bytes(const PaddingLayout& layout);

}  // namespace tuvalo::crypto
