// The secret that one epoch's validators share, and the independent keys derived from it.
#pragma once

#include "crypto/hash_batch.hpp"
#include "crypto/random.hpp"
#include "crypto/signature.hpp"

namespace tuvalo::crypto {

struct EpochPublicKeys {
  FixedBytes<32> envelope_key{};  // X25519: the HPKE recipient of envelopes.
  PublicKey stealth_key{};        // secp256k1: the validators' side of the stealth key exchange.

  TUVALO_FIELDS(envelope_key, stealth_key)
  bool operator==(const EpochPublicKeys&) const = default;
};

class EpochSecret {
 public:
  // All zeros, as a target for decoding.
  EpochSecret() = default;
  explicit EpochSecret(const Hash& bytes) : secret_(bytes) {}
  static EpochSecret generate(RandomSource& random) { return EpochSecret(random.generate_bytes<32>()); }

  // Costs two scalar multiplications.
  EpochPublicKeys derive_public_keys() const;

  SecretKey derive_envelope_key() const;
  SecretKey derive_mask_key() const;
  SecretKey derive_stealth_key() const;

  // A secret value for any other use, such as a salt. `purpose` must not start with "key/".
  template <std::integral... Integers>
  Hash compute_prf(std::string_view purpose, Integers... integers) const {
    return crypto::compute_prf(secret_.bytes, purpose, integers...);
  }

  // Adds the input of compute_prf() to `batch`.
  template <std::integral... Integers>
  void add_prf(HashBatch& batch, std::string_view purpose, Integers... integers) const {
    batch.add_prf(secret_.bytes, purpose, integers...);
  }

  void encode_to(Encoder& encoder) const { encoder.write(secret_); }
  void decode_from(Decoder& decoder) { decoder.read(secret_); }
  bool operator==(const EpochSecret&) const = default;

 private:
  SecretKey secret_;
};

}  // namespace tuvalo::crypto
