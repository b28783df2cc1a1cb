// BIP-340 Schnorr signatures over 32-byte digests, for traders and validators alike. Every function is thread-safe.
#pragma once

#include "crypto/hash.hpp"
#include "crypto/secret.hpp"

namespace tuvalo::crypto {

// The x coordinate of a secp256k1 point with even y.
using PublicKey = FixedBytes<32>;
using Signature = FixedBytes<64>;

class SigningKey {
 public:
  // A `seed` that is a valid scalar is the secret key. Any other is hashed until it is one.
  static SigningKey from_seed(const Hash& seed);

  const PublicKey& get_public_key() const { return public_key_; }
  // from_seed(get_secret().bytes) restores the key.
  SecretKey get_secret() const;
  // The secret or its negation, whichever has a point with even y.
  SecretKey get_even_secret() const;

  // Deterministic: the auxiliary randomness of BIP-340 is 32 zero bytes.
  Signature sign(const Hash& digest) const;

 private:
  SigningKey() = default;

  SecretBytes<96> keypair_;
  PublicKey public_key_{};
};

[[nodiscard]] bool verify_signature(const PublicKey& public_key, const Hash& digest, const Signature& signature);

struct SignedDigest {
  PublicKey public_key{};
  Hash digest{};
  Signature signature{};
};

// With AVX-512 IFMA, this many signatures take little longer to verify than one.
inline constexpr size_t signature_batch_size = 8;

// verify_signature() for each of `inputs`. Each answer is exact and independent of the other inputs.
[[nodiscard]] std::vector<bool> verify_signatures(std::span<const SignedDigest> inputs);

// Whether `public_key` is the x coordinate of a curve point.
[[nodiscard]] bool is_valid_public_key(const PublicKey& public_key);

}  // namespace tuvalo::crypto
