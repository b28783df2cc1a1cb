#include "crypto/curve.hpp"
#include "crypto/signature.hpp"
#include "util/assert.hpp"

namespace tuvalo::crypto {

SigningKey SigningKey::from_seed(const Hash& seed) {
  SigningKey key;
  static_assert(sizeof(secp256k1_keypair) == sizeof key.keypair_.bytes);
  auto* keypair = reinterpret_cast<secp256k1_keypair*>(key.keypair_.bytes.data());
  secp256k1_pubkey point;
  TUVALO_ASSERT(secp256k1_keypair_create(get_curve_context(), keypair, derive_scalar(seed).bytes.data()) == 1);
  TUVALO_ASSERT(secp256k1_keypair_pub(get_curve_context(), &point, keypair) == 1);
  key.public_key_ = get_x_coordinate(point);
  return key;
}

SecretKey SigningKey::get_secret() const {
  SecretKey secret;
  const auto* keypair = reinterpret_cast<const secp256k1_keypair*>(keypair_.bytes.data());
  TUVALO_ASSERT(secp256k1_keypair_sec(get_curve_context(), secret.bytes.data(), keypair) == 1);
  return secret;
}

SecretKey SigningKey::get_even_secret() const {
  SecretKey secret = get_secret();
  secp256k1_pubkey point;
  const auto* keypair = reinterpret_cast<const secp256k1_keypair*>(keypair_.bytes.data());
  TUVALO_ASSERT(secp256k1_keypair_pub(get_curve_context(), &point, keypair) == 1);
  if (has_odd_y(point)) TUVALO_ASSERT(secp256k1_ec_seckey_negate(get_curve_context(), secret.bytes.data()) == 1);
  return secret;
}

bool is_valid_public_key(const PublicKey& public_key) { return parse_point(public_key).has_value(); }

}  // namespace tuvalo::crypto
