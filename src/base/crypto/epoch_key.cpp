#include "crypto/epoch_key.hpp"

#include "crypto/curve.hpp"
#include "crypto/hpke.hpp"

namespace tuvalo::crypto {

EpochPublicKeys EpochSecret::derive_public_keys() const {
  return {.envelope_key = X25519KeyPair::from_secret(derive_envelope_key()).public_key,
          .stealth_key = SigningKey::from_seed(derive_stealth_key().bytes).get_public_key()};
}

SecretKey EpochSecret::derive_envelope_key() const { return SecretKey(compute_prf("key/envelope")); }
SecretKey EpochSecret::derive_mask_key() const { return SecretKey(compute_prf("key/mask")); }
SecretKey EpochSecret::derive_stealth_key() const { return derive_scalar(compute_prf("key/stealth")); }

}  // namespace tuvalo::crypto
