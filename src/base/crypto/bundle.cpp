#include "crypto/bundle.hpp"

#include "crypto/hash_batch.hpp"
#include "util/assert.hpp"

namespace tuvalo::crypto {
namespace {

// These two call `consume` with the tag and the parts of a hash's input.
auto visit_digest_input(const Hash& chain_id, const BundleView& bundle, const auto& consume) {
  return consume("tuvalo/bundle", chain_id, bundle.salt, bundle.signer, bundle.header, view_bytes(bundle.slots));
}

auto visit_commitment_input(const Hash& bundle_digest, size_t slot_index, const auto& consume) {
  // With this tag the input fits one block of SHA-256.
  return consume("tuvalo/order-id", bundle_digest, std::array{static_cast<uint8_t>(slot_index)});
}

constexpr auto hash_parts = [](std::string_view tag, const auto&... parts) {
  Hasher hasher(tag);
  (hasher.update(parts), ...);
  return hasher.finish();
};

auto make_adder(HashBatch& batch) {
  return [&batch](std::string_view tag, const auto&... parts) { batch.add_tagged(tag, parts...); };
}

// `get_bundle(index)` returns a bundle's digest and its slot count, which is not zero.
std::vector<Hash> expand_digests(size_t bundle_count, const auto& get_bundle) {
  size_t slot_count = 0;
  for (size_t index = 0; index < bundle_count; ++index) slot_count += get_bundle(index).second;
  size_t bundle_index = 0;
  size_t slot_index = 0;
  return compute_hashes(slot_count, [&](HashBatch& batch, size_t /*index*/) {
    const auto [digest, bundle_slot_count] = get_bundle(bundle_index);
    visit_commitment_input(digest, slot_index, make_adder(batch));
    if (++slot_index < bundle_slot_count) return;
    slot_index = 0;
    ++bundle_index;
  });
}

}  // namespace

Hash compute_bundle_digest(const Hash& chain_id, const BundleView& bundle) {
  return visit_digest_input(chain_id, bundle, hash_parts);
}

Hash compute_commitment(const Hash& bundle_digest, size_t slot_index) {
  return visit_commitment_input(bundle_digest, slot_index, hash_parts);
}

std::vector<Hash> compute_commitments(const Hash& chain_id, const BundleView& bundle) {
  const Hash digest = compute_bundle_digest(chain_id, bundle);
  return expand_digests(1, [&](size_t /*index*/) { return std::pair(std::cref(digest), bundle.slots.size()); });
}

std::vector<Hash> compute_commitments(const Hash& chain_id, std::span<const BundleView> bundles) {
  const std::vector<Hash> digests = compute_hashes(bundles.size(), [&](HashBatch& batch, size_t index) {
    visit_digest_input(chain_id, bundles[index], make_adder(batch));
  });
  return expand_digests(
      bundles.size(), [&](size_t index) { return std::pair(std::cref(digests[index]), bundles[index].slots.size()); });
}

std::vector<Hash> compute_commitments(std::span<const PlainBundlePtr> bundles) {
  return expand_digests(bundles.size(), [&](size_t index) {
    return std::pair(std::cref(bundles[index]->digest), bundles[index]->get_slot_count());
  });
}

SignedBundle sign_bundle(const Hash& chain_id, const SigningKey& key, SignedBundle bundle, const Salt& salt) {
  bundle.signer = key.get_public_key();
  bundle.salt = salt;
  bundle.signature = key.sign(compute_commitment(compute_bundle_digest(chain_id, bundle.get_view()), 0));
  return bundle;
}

ProvenBundle prove_bundle(const Hash& chain_id, const Prover& prover, SignedBundle bundle) {
  ProvenBundle proven{std::move(bundle)};
  proven.proofs.reserve(proven.get_slot_count());
  for (const Hash& commitment : compute_commitments(chain_id, proven.bundle.get_view()))
    proven.proofs.push_back(prover.prove({commitment}));
  return proven;
}

PlainBundlePtr make_plain_bundle(const Hash& chain_id, ProvenBundle proven) {
  TUVALO_ASSERT(proven.has_valid_counts());
  const Hash digest = compute_bundle_digest(chain_id, proven.bundle.get_view());
  const Hash commitment = compute_commitment(digest, 0);
  const OrderFingerprint fingerprint{commitment,
                                     compute_witness_digest(commitment, proven.bundle.signature, proven.proofs)};
  return std::make_shared<const PlainBundle>(PlainBundle{std::move(proven), digest, fingerprint});
}

size_t count_slots(std::span<const PlainBundlePtr> bundles) {
  size_t slot_count = 0;
  for (const PlainBundlePtr& plain : bundles) slot_count += plain->get_slot_count();
  return slot_count;
}

std::vector<VerificationItem> make_verification_items(const PlainBundle& plain) {
  std::vector<VerificationItem> items;
  items.reserve(plain.proofs.size());
  for (const Proof& proof : plain.proofs) items.push_back({{compute_commitment(plain.digest, items.size())}, proof});
  items.front().authorization = {plain.bundle.signer, plain.bundle.signature};
  return items;
}

}  // namespace tuvalo::crypto
