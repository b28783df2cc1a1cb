#include "protocol/signature_checker.hpp"

namespace tuvalo::protocol {

Hash SignatureChecker::compute_entry(const PublicKey& key, const Hash& message, const Signature& signature) {
  return crypto::hash_encoded("tuvalo/checked-signature", key, message, signature);
}

bool SignatureChecker::is_valid(const PublicKey& key, const Hash& message, const Signature& signature) {
  const Hash entry = compute_entry(key, message, signature);
  if (verified_.contains(entry)) return true;
  if (!crypto::verify_signature(key, message, signature)) return false;
  verified_.insert(entry);
  return true;
}

Result<> SignatureChecker::check_message(const Committee& committee, const Hash& message,
                                         const SignatureSet& signatures, Threshold threshold) {
  Stake stake;
  for (size_t i = 0; i < signatures.size(); ++i) {
    const ValidatorIndex signer = signatures[i].signer;
    if (i > 0 && signer <= signatures[i - 1].signer) return make_error("signer {} is not in ascending order", signer);
    if (committee.find_validator(signer) == nullptr) return make_error("signer {} is not a validator", signer);
    stake += committee.get_stake(signer);
  }
  if (!committee.is_reached(threshold, stake)) {
    return make_error("signers hold stake {} of {}, which is too little", stake, committee.get_total_stake());
  }
  const std::vector<ValidatorIndex> invalid_signers = verify_message(committee, message, signatures);
  if (!invalid_signers.empty()) return make_error("the signature of validator {} is invalid", invalid_signers.front());
  return {};
}

std::vector<ValidatorIndex> SignatureChecker::verify_message(const Committee& committee, const Hash& message,
                                                             std::span<const ValidatorSignature> signatures) {
  std::vector<ValidatorIndex> invalid_signers;
  std::vector<crypto::SignedDigest> inputs;
  std::vector<std::pair<ValidatorIndex, Hash>> entries;
  for (const auto& [signer, signature] : signatures) {
    const ValidatorInfo* validator = committee.find_validator(signer);
    if (validator == nullptr) {
      invalid_signers.push_back(signer);
    } else if (const Hash entry = compute_entry(validator->consensus_key, message, signature);
               !verified_.contains(entry)) {
      inputs.push_back({validator->consensus_key, message, signature});
      entries.emplace_back(signer, entry);
    }
  }
  const std::vector<bool> verdicts = crypto::verify_signatures(inputs);
  for (size_t i = 0; i < entries.size(); ++i) {
    if (verdicts[i]) {
      verified_.insert(entries[i].second);
    } else {
      invalid_signers.push_back(entries[i].first);
    }
  }
  return invalid_signers;
}

}  // namespace tuvalo::protocol
