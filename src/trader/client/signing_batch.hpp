// Collects digests and signs them together, which with AVX-512 IFMA is several times faster than one at a time.
#pragma once

#include "crypto/batch_signing.hpp"

namespace tuvalo::client {

class SigningBatch {
 public:
  // `key` and `destination` must stay valid until sign_all().
  void add(const crypto::SigningKey& key, const crypto::Hash& digest, crypto::Signature& destination) {
    inputs_.push_back({&key, digest});
    destinations_.push_back(&destination);
  }

  void sign_all() const {
    const std::vector<crypto::Signature> signatures = crypto::sign_digests(inputs_);
    for (size_t index = 0; index < signatures.size(); ++index) *destinations_[index] = signatures[index];
  }

 private:
  std::vector<crypto::SigningInput> inputs_;
  std::vector<crypto::Signature*> destinations_;
};

}  // namespace tuvalo::client
