// Checks validators' signatures. A vote comes back inside certificates, so recent valid signatures are remembered.
#pragma once

#include "protocol/committee.hpp"
#include "protocol/verified_cache.hpp"

namespace tuvalo::protocol {

// Not thread-safe.
class SignatureChecker {
 public:
  bool is_valid(const PublicKey& key, const Hash& message, const Signature& signature);

  // False for a non-member.
  template <class Statement>
  bool is_valid(const Committee& committee, const Statement& statement, const ValidatorSignature& signature) {
    const ValidatorInfo* signer = committee.find_validator(signature.signer);
    return signer != nullptr &&
           is_valid(signer->consensus_key, compute_signing_hash(committee.get_chain_id(), statement),
                    signature.signature);
  }

  // The signers of the invalid ones among `signatures`, non-members included. Up to
  // crypto::signature_batch_size signatures take little longer than one.
  template <class Statement>
  std::vector<ValidatorIndex> find_invalid_signers(const Committee& committee, const Statement& statement,
                                                   std::span<const ValidatorSignature> signatures) {
    return verify_message(committee, compute_signing_hash(committee.get_chain_id(), statement), signatures);
  }

  // Every signature must be valid, and the statement must name the committee's epoch.
  template <class Statement>
  [[nodiscard]] Result<> check(const Committee& committee, const Statement& statement, const SignatureSet& signatures,
                               Threshold threshold) {
    if (statement.epoch != committee.get_epoch()) {
      return make_error("{} names epoch {}, expected {}", Statement::tag, statement.epoch, committee.get_epoch());
    }
    return check_message(committee, compute_signing_hash(committee.get_chain_id(), statement), signatures, threshold);
  }

  // Signs, and remembers the signature as valid.
  template <class Statement>
  Signature sign(const ChainId& chain_id, const Statement& statement, const crypto::SigningKey& key) {
    const Hash message = compute_signing_hash(chain_id, statement);
    const Signature signature = key.sign(message);
    verified_.insert(compute_entry(key.get_public_key(), message, signature));
    return signature;
  }

 private:
  static Hash compute_entry(const PublicKey& key, const Hash& message, const Signature& signature);
  Result<> check_message(const Committee& committee, const Hash& message, const SignatureSet& signatures,
                         Threshold threshold);
  std::vector<ValidatorIndex> verify_message(const Committee& committee, const Hash& message,
                                             std::span<const ValidatorSignature> signatures);

  VerifiedCache verified_{4096};
};

}  // namespace tuvalo::protocol
