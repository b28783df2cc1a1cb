#include "crypto/curve.hpp"

#include <secp256k1_ecdh.h>

#include "crypto/random.hpp"
#include "util/assert.hpp"

namespace tuvalo::crypto {
namespace {

using CompressedPoint = FixedBytes<33>;

secp256k1_context* create_context() {
  secp256k1_context* context = secp256k1_context_create(SECP256K1_CONTEXT_NONE);
  // Blinding changes no result, so it does not need a replayable random source.
  const SecretKey blinding(get_system_random().generate_bytes<32>());
  TUVALO_ASSERT(secp256k1_context_randomize(context, blinding.bytes.data()) == 1);
  return context;
}

int copy_x_coordinate(unsigned char* output, const unsigned char* x, const unsigned char*, void*) {
  std::copy_n(x, 32, output);
  return 1;
}

}  // namespace

const secp256k1_context* get_curve_context() {
  static const secp256k1_context* const context = create_context();
  return context;
}

SecretKey derive_scalar(const Hash& seed) {
  SecretKey scalar(seed);
  while (secp256k1_ec_seckey_verify(get_curve_context(), scalar.bytes.data()) != 1) {
    scalar.bytes = compute_tagged_hash("tuvalo/scalar", scalar.bytes);
  }
  return scalar;
}

std::optional<secp256k1_pubkey> parse_point(const PublicKey& public_key) {
  CompressedPoint compressed{SECP256K1_TAG_PUBKEY_EVEN};
  std::ranges::copy(public_key, compressed.begin() + 1);
  secp256k1_pubkey point;
  if (secp256k1_ec_pubkey_parse(get_curve_context(), &point, compressed.data(), compressed.size()) != 1) return {};
  return point;
}

PublicKey get_x_coordinate(const secp256k1_pubkey& point) {
  CompressedPoint compressed;
  size_t size = compressed.size();
  secp256k1_ec_pubkey_serialize(get_curve_context(), compressed.data(), &size, &point, SECP256K1_EC_COMPRESSED);
  PublicKey x;
  std::copy_n(compressed.begin() + 1, x.size(), x.begin());
  return x;
}

bool has_odd_y(const secp256k1_pubkey& point) {
  secp256k1_xonly_pubkey x_only;
  int is_odd = 0;
  TUVALO_ASSERT(secp256k1_xonly_pubkey_from_pubkey(get_curve_context(), &x_only, &is_odd, &point) == 1);
  return is_odd != 0;
}

secp256k1_pubkey add_points(const secp256k1_pubkey& left, const secp256k1_pubkey& right) {
  const std::array terms{&left, &right};
  secp256k1_pubkey sum;
  TUVALO_ASSERT(secp256k1_ec_pubkey_combine(get_curve_context(), &sum, terms.data(), terms.size()) == 1);
  return sum;
}

std::optional<SecretKey> compute_shared_point(const SecretKey& secret, const PublicKey& public_key) {
  const auto point = parse_point(public_key);
  if (!point) return {};
  SecretKey shared;
  if (secp256k1_ecdh(get_curve_context(), shared.bytes.data(), &*point, secret.bytes.data(), copy_x_coordinate,
                     nullptr) != 1) {
    return {};
  }
  return shared;
}

}  // namespace tuvalo::crypto
