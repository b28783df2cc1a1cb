// This file defines these three functions and nothing else, so that the simulator can replace them at link time.
#include "crypto/signature.hpp"

#include <secp256k1_schnorrsig.h>

#include "crypto/curve_backend.hpp"
#include "util/assert.hpp"

namespace tuvalo::crypto {

Signature SigningKey::sign(const Hash& digest) const {
  const auto* keypair = reinterpret_cast<const secp256k1_keypair*>(keypair_.bytes.data());
  Signature signature;
  TUVALO_ASSERT(secp256k1_schnorrsig_sign32(get_curve_context(), signature.data(), digest.data(), keypair, nullptr) ==
                1);
  return signature;
}

bool verify_signature(const PublicKey& public_key, const Hash& digest, const Signature& signature) {
  return verify_signatures(std::array{SignedDigest{public_key, digest, signature}}).front();
}

std::vector<bool> verify_signatures(std::span<const SignedDigest> inputs) {
  return inputs.empty() ? std::vector<bool>() : get_widest_backend().verify_signatures(inputs);
}

}  // namespace tuvalo::crypto
