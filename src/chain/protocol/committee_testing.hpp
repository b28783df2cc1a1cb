// A committee with known keys, for tests.
#pragma once

#include "protocol/signature_checker.hpp"

namespace tuvalo::protocol {

struct TestCommittee {
  std::vector<crypto::SigningKey> keys;
  CommitteePtr committee;

  explicit TestCommittee(const std::vector<uint64_t>& stakes, Epoch epoch = Epoch(1)) {
    EpochInfo info{epoch};
    for (const uint64_t stake : stakes) {
      const auto index = static_cast<ValidatorIndex>(keys.size());
      keys.push_back(crypto::SigningKey::from_seed(crypto::hash_encoded("test/consensus-key", index)));
      info.validators.push_back({index, fmt::format("validator-{}", index), Stake(stake), keys.back().get_public_key(),
                                 crypto::hash_encoded("test/tls-key", index)});
    }
    committee = Committee::create(crypto::hash_encoded("test/chain", 0), std::move(info)).value();
  }

  template <class Statement>
  ValidatorSignature sign(const Statement& statement, ValidatorIndex signer) const {
    return {signer, keys[signer].sign(compute_signing_hash(committee->get_chain_id(), statement))};
  }

  // Signatures of the first `signer_count` validators.
  template <class Statement>
  SignatureSet sign_by_first(const Statement& statement, size_t signer_count) const {
    SignatureSet signatures;
    for (size_t signer = 0; signer < signer_count; ++signer) signatures.push_back(sign(statement, signer));
    return signatures;
  }
};

}  // namespace tuvalo::protocol
