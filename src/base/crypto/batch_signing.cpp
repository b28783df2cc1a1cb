// The default signing algorithm of BIP-340, split at its one point multiplication. The scalar arithmetic is
// libsecp256k1's, which refuses zero and values above the group order. A hash is one of those with probability 2^-128.
// This file exports sign_digests() and nothing else, so that the simulator can replace it at link time.
#include "crypto/batch_signing.hpp"

#include "crypto/curve_backend.hpp"
#include "util/assert.hpp"

namespace tuvalo::crypto {
namespace {

Hasher create_tagged_hasher(std::string_view tag) {
  const Hash tag_hash = compute_sha256(to_bytes(tag));
  return Hasher().update(tag_hash).update(tag_hash);
}

SecretKey derive_nonce(const SecretKey& secret, const SigningInput& input) {
  static const Hash mask = create_tagged_hasher("BIP0340/aux").update(Hash{}).finish();
  static const Hasher hasher = create_tagged_hasher("BIP0340/nonce");
  SecretKey masked = secret;
  for (size_t i = 0; i < mask.size(); ++i) masked.bytes[i] ^= mask[i];
  SecretKey nonce(
      Hasher(hasher).update(masked.bytes).update(input.key->get_public_key()).update(input.digest).finish());
  TUVALO_ASSERT(secp256k1_ec_seckey_verify(get_curve_context(), nonce.bytes.data()) == 1);
  return nonce;
}

Signature finish_signature(SecretKey secret, SecretKey nonce, const secp256k1_pubkey& nonce_point,
                           const SigningInput& input) {
  static const Hasher hasher = create_tagged_hasher("BIP0340/challenge");
  const secp256k1_context* context = get_curve_context();
  const PublicKey nonce_x = get_x_coordinate(nonce_point);
  if (has_odd_y(nonce_point)) TUVALO_ASSERT(secp256k1_ec_seckey_negate(context, nonce.bytes.data()) == 1);
  const Hash challenge =
      Hasher(hasher).update(nonce_x).update(input.key->get_public_key()).update(input.digest).finish();
  TUVALO_ASSERT(secp256k1_ec_seckey_tweak_mul(context, secret.bytes.data(), challenge.data()) == 1);
  TUVALO_ASSERT(secp256k1_ec_seckey_tweak_add(context, secret.bytes.data(), nonce.bytes.data()) == 1);
  Signature signature;
  std::ranges::copy(secret.bytes, std::ranges::copy(nonce_x, signature.begin()).out);
  return signature;
}

}  // namespace

std::vector<Signature> sign_digests(std::span<const SigningInput> inputs) {
  std::vector<SecretKey> secrets(inputs.size());
  std::vector<SecretKey> nonces(inputs.size());
  for (size_t i = 0; i < inputs.size(); ++i) {
    secrets[i] = inputs[i].key->get_even_secret();
    nonces[i] = derive_nonce(secrets[i], inputs[i]);
  }
  const std::vector<secp256k1_pubkey> points = get_widest_backend().compute_generator_multiples(nonces);
  std::vector<Signature> signatures(inputs.size());
  for (size_t i = 0; i < inputs.size(); ++i)
    signatures[i] = finish_signature(secrets[i], nonces[i], points[i], inputs[i]);
  return signatures;
}

}  // namespace tuvalo::crypto
