#include "crypto/bundle.hpp"

#include "util/assert.hpp"

namespace tuvalo::crypto {

Hash compute_bundle_digest(const Hash& chain_id, const BundleView& bundle) {
  Hasher hasher("tuvalo/bundle");
  hasher.update(chain_id).update(bundle.salt).update(bundle.signer).update(bundle.header);
  return hasher.update(view_bytes(bundle.slots)).finish();
}

Hash compute_commitment(const Hash& bundle_digest, size_t slot_index) {
  // With this tag the input fits one block of SHA-256.
  return Hasher("tuvalo/order-id").update(bundle_digest).update(std::array{static_cast<uint8_t>(slot_index)}).finish();
}

std::vector<Hash> compute_commitments(const Hash& chain_id, const BundleView& bundle) {
  const Hash digest = compute_bundle_digest(chain_id, bundle);
  std::vector<Hash> commitments(bundle.slots.size());
  for (size_t index = 0; index < commitments.size(); ++index) commitments[index] = compute_commitment(digest, index);
  return commitments;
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
