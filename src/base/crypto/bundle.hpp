// A bundle in plaintext: actions of one signer under one signature. Each of its slots counts as an order, and has its
// own commitment and its own proof. protocol/bundle.hpp gives the header and the slots their meaning.
#pragma once

#include <memory>

#include "crypto/order.hpp"

namespace tuvalo::crypto {

inline constexpr size_t max_bundle_slot_count = 128;
using BundleHeaderBytes = FixedBytes<52>;
using ActionSlot = FixedBytes<32>;

constexpr bool is_valid_slot_count(size_t slot_count) { return slot_count >= 1 && slot_count <= max_bundle_slot_count; }

// Refers to what a bundle's commitments cover.
struct BundleView {
  const BundleHeaderBytes& header;
  const PublicKey& signer;
  const Salt& salt;
  std::span<const ActionSlot> slots;
};

struct SignedBundle {
  BundleHeaderBytes header{};
  PublicKey signer{};
  Signature signature{};  // Over the commitment of the first slot.
  Salt salt{};            // Fresh and secret: it alone keeps the commitments from being opened by guessing.
  std::vector<ActionSlot> slots;

  TUVALO_FIELDS(header, signer, signature, salt, slots)
  bool operator==(const SignedBundle&) const = default;
  BundleView get_view() const { return {header, signer, salt, slots}; }
};

// Never published, because it links the commitments of a bundle's slots.
Hash compute_bundle_digest(const Hash& chain_id, const BundleView& bundle);
// The id of the action that starts in the slot at `slot_index`, and the statement of that slot's proof.
Hash compute_commitment(const Hash& bundle_digest, size_t slot_index);
// One for each slot.
std::vector<Hash> compute_commitments(const Hash& chain_id, const BundleView& bundle);
// The same for the slots of all `bundles`, in order. It is faster than a call for each.
std::vector<Hash> compute_commitments(const Hash& chain_id, std::span<const BundleView> bundles);

// Sets the signer, the salt and the signature of `bundle`.
SignedBundle sign_bundle(const Hash& chain_id, const SigningKey& key, SignedBundle bundle, const Salt& salt);

struct ProvenBundle {
  SignedBundle bundle;
  std::vector<Proof> proofs;  // one for each slot

  TUVALO_FIELDS(bundle, proofs)
  bool operator==(const ProvenBundle&) const = default;
  size_t get_slot_count() const { return bundle.slots.size(); }
  bool has_valid_counts() const { return is_valid_slot_count(get_slot_count()) && proofs.size() == get_slot_count(); }
};

ProvenBundle prove_bundle(const Hash& chain_id, const Prover& prover, SignedBundle bundle);

struct PlainBundle : ProvenBundle {
  Hash digest{};
  OrderFingerprint fingerprint;

  bool operator==(const PlainBundle&) const = default;
};
using PlainBundlePtr = std::shared_ptr<const PlainBundle>;

// Requires proven.has_valid_counts().
PlainBundlePtr make_plain_bundle(const Hash& chain_id, ProvenBundle proven);
size_t count_slots(std::span<const PlainBundlePtr> bundles);
// One for each slot.
std::vector<Hash> compute_commitments(std::span<const PlainBundlePtr> bundles);
// One for each slot.
std::vector<VerificationItem> make_verification_items(const PlainBundle& plain);

}  // namespace tuvalo::crypto
