#include "crypto/order.hpp"

namespace tuvalo::crypto {

constexpr std::string_view witness_digest_tag = "tuvalo/witness";

WitnessDigest compute_witness_digest(const Hash& commitment, const Signature& signature,
                                     std::span<const Proof> proofs) {
  return truncate_bytes<sizeof(WitnessDigest)>(
      Hasher(witness_digest_tag).update(commitment).update(signature).update(view_bytes(proofs)).finish());
}

void add_witness_digest(HashBatch& batch, const Hash& commitment, const Signature& signature,
                        std::span<const Proof> proofs) {
  batch.add_tagged(witness_digest_tag, commitment, signature, view_bytes(proofs));
}

bool verify_item(const VerificationItem& item, uint32_t proof_iteration_count) {
  return verify_items({&item, 1}, proof_iteration_count).front();
}

std::vector<bool> verify_items(std::span<const VerificationItem> items, uint32_t proof_iteration_count) {
  std::vector<SignedDigest> signed_digests;
  signed_digests.reserve(items.size());
  for (const auto& [statement, proof, authorization] : items) {
    if (authorization)
      signed_digests.push_back({authorization->signer, statement.commitment, authorization->signature});
  }
  const std::vector<bool> signature_verdicts = verify_signatures(signed_digests);
  auto signature_verdict = signature_verdicts.begin();
  std::vector<bool> verdicts;
  verdicts.reserve(items.size());
  for (const auto& [statement, proof, authorization] : items) {
    const bool is_authorized = !authorization || *signature_verdict++;
    verdicts.push_back(is_authorized && verify_proof(statement, proof, proof_iteration_count));
  }
  return verdicts;
}

}  // namespace tuvalo::crypto
