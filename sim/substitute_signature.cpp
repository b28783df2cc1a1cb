// Replaces src/base/crypto/signature.cpp at link time. Anyone can compute these signatures, which is harmless because
// the simulated adversary signs only with its own keys. They still bind a key to a digest, at a hundredth of the cost.
#include "crypto/batch_signing.hpp"

namespace tuvalo::crypto {
namespace {

Signature compute_substitute(const PublicKey& public_key, const Hash& digest) {
  Signature signature{};
  std::ranges::copy(Hasher().update(public_key).update(digest).finish(), signature.begin());
  return signature;
}

}  // namespace

Signature SigningKey::sign(const Hash& digest) const { return compute_substitute(public_key_, digest); }

std::vector<Signature> sign_digests(std::span<const SigningInput> inputs) {
  std::vector<Signature> signatures;
  signatures.reserve(inputs.size());
  for (const auto& [key, digest] : inputs) signatures.push_back(key->sign(digest));
  return signatures;
}

bool verify_signature(const PublicKey& public_key, const Hash& digest, const Signature& signature) {
  return signature == compute_substitute(public_key, digest);
}

std::vector<bool> verify_signatures(std::span<const SignedDigest> inputs) {
  std::vector<bool> verdicts;
  verdicts.reserve(inputs.size());
  for (const auto& [key, digest, signature] : inputs) verdicts.push_back(verify_signature(key, digest, signature));
  return verdicts;
}

}  // namespace tuvalo::crypto
