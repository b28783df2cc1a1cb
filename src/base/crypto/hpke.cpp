#include "crypto/hpke.hpp"

#include "crypto/hash.hpp"
#include "crypto/sodium.hpp"

namespace tuvalo::crypto {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view version_label = "HPKE-v1";
constexpr std::string_view kem_suite = "KEM\x00\x20"sv;
constexpr std::string_view hpke_suite = "HPKE\x00\x20\x00\x01\x00\x01"sv;

SecretKey compute_hmac(const SecretKey& key, std::initializer_list<ByteView> parts) {
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, key.bytes.data(), key.bytes.size());
  for (const ByteView part : parts) crypto_auth_hmacsha256_update(&state, part.data(), part.size());
  SecretKey mac;
  crypto_auth_hmacsha256_final(&state, mac.bytes.data());
  return mac;
}

// An empty salt equals a salt of zeros.
SecretKey extract_labeled(std::string_view suite, const SecretKey& salt, std::string_view label, ByteView input) {
  return compute_hmac(salt, {to_bytes(version_label), to_bytes(suite), to_bytes(label), input});
}

// One block of HKDF-Expand covers every length that this suite needs.
template <size_t N>
SecretBytes<N> expand_labeled(std::string_view suite, const SecretKey& key, std::string_view label, ByteView info) {
  constexpr FixedBytes<2> length{0, N};
  constexpr FixedBytes<1> block_index{1};
  const SecretKey block =
      compute_hmac(key, {length, to_bytes(version_label), to_bytes(suite), to_bytes(label), info, block_index});
  return SecretBytes<N>(truncate_bytes<N>(block.bytes));
}

std::optional<HpkeContext> set_up_context(const SecretKey& own_secret, const X25519PublicKey& peer_key,
                                          ByteView kem_context, ByteView info) {
  initialize_sodium();
  SecretKey shared_point;
  if (crypto_scalarmult(shared_point.bytes.data(), own_secret.bytes.data(), peer_key.data()) != 0) return {};
  const SecretKey kem_key = extract_labeled(kem_suite, {}, "eae_prk", shared_point.bytes);
  const SecretKey shared_secret = expand_labeled<32>(kem_suite, kem_key, "shared_secret", kem_context);

  constexpr uint8_t base_mode = 0;
  const Bytes schedule_context = encode(base_mode, extract_labeled(hpke_suite, {}, "psk_id_hash", {}),
                                        extract_labeled(hpke_suite, {}, "info_hash", info));
  const SecretKey secret = extract_labeled(hpke_suite, shared_secret, "secret", {});
  return HpkeContext{.key = expand_labeled<16>(hpke_suite, secret, "key", schedule_context),
                     .base_nonce = expand_labeled<12>(hpke_suite, secret, "base_nonce", schedule_context).bytes};
}

}  // namespace

X25519KeyPair X25519KeyPair::from_secret(const SecretKey& secret) {
  initialize_sodium();
  X25519KeyPair pair{.secret = secret};
  TUVALO_ASSERT(crypto_scalarmult_base(pair.public_key.data(), secret.bytes.data()) == 0);
  return pair;
}

GcmNonce HpkeContext::compute_nonce(uint64_t sequence) const {
  GcmNonce nonce = base_nonce;
  for (size_t index = 0; index < sizeof sequence; ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(sequence >> (8 * index));
  }
  return nonce;
}

std::optional<HpkeContext> set_up_hpke_sender(const X25519KeyPair& ephemeral, const X25519PublicKey& recipient_key,
                                              ByteView info) {
  return set_up_context(ephemeral.secret, recipient_key, encode(ephemeral.public_key, recipient_key), info);
}

std::optional<HpkeContext> set_up_hpke_recipient(const X25519KeyPair& recipient,
                                                 const X25519PublicKey& encapsulated_key, ByteView info) {
  return set_up_context(recipient.secret, encapsulated_key, encode(encapsulated_key, recipient.public_key), info);
}

}  // namespace tuvalo::crypto
