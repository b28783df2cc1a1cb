#include "crypto/order.hpp"

namespace tuvalo::crypto {

Hash compute_commitment(const Hash& chain_id, const Salt& salt, const PublicKey& signer, const ActionBytes& action) {
  return Hasher("tuvalo/commitment").update(chain_id).update(salt).update(signer).update(action).finish();
}

Hash compute_commitment(const Hash& chain_id, const SignedAction& signed_action) {
  return compute_commitment(chain_id, signed_action.salt, signed_action.signer, signed_action.action);
}

SignedAction sign_action(const Hash& chain_id, const SigningKey& key, const ActionBytes& action, const Salt& salt) {
  SignedAction signed_action{.action = action, .signer = key.get_public_key(), .salt = salt};
  signed_action.signature = key.sign(compute_commitment(chain_id, signed_action));
  return signed_action;
}

WitnessDigest compute_witness_digest(const Hash& commitment, const Signature& signature, const Proof& proof) {
  return truncate_bytes<sizeof(WitnessDigest)>(
      Hasher("tuvalo/witness").update(commitment).update(signature).update(proof).finish());
}

PlainOrder make_plain_order(const Hash& chain_id, const SignedAction& signed_action, const Proof& proof) {
  const Hash commitment = compute_commitment(chain_id, signed_action);
  return {signed_action, proof, {commitment, compute_witness_digest(commitment, signed_action.signature, proof)}};
}

VerificationItem make_verification_item(const PlainOrder& order) {
  return {{order.fingerprint.commitment}, order.proof, order.signed_action.signer, order.signed_action.signature};
}

bool verify_item(const VerificationItem& item, uint32_t proof_iteration_count) {
  return verify_items({&item, 1}, proof_iteration_count).front();
}

std::vector<bool> verify_items(std::span<const VerificationItem> items, uint32_t proof_iteration_count) {
  std::vector<SignedDigest> signed_digests;
  signed_digests.reserve(items.size());
  for (const VerificationItem& item : items)
    signed_digests.push_back({item.signer, item.statement.commitment, item.signature});
  std::vector<bool> verdicts = verify_signatures(signed_digests);
  for (size_t i = 0; i < items.size(); ++i) {
    const VerificationItem& item = items[i];
    verdicts[i] = verdicts[i] && verify_proof(item.statement, item.proof, proof_iteration_count);
  }
  return verdicts;
}

}  // namespace tuvalo::crypto
