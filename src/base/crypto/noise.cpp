#include "crypto/noise.hpp"

#include "crypto/sodium.hpp"

namespace tuvalo::crypto {
namespace {

constexpr size_t key_bytes = 32;
constexpr std::string_view protocol_name = "Noise_NX_25519_ChaChaPoly_SHA256";
static_assert(protocol_name.size() == sizeof(Hash), "a name of this size is the first hash as it is");

SecretKey compute_hmac(const SecretKey& key, ByteView input, ByteView suffix = {}) {
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, key.bytes.data(), key.bytes.size());
  crypto_auth_hmacsha256_update(&state, input.data(), input.size());
  crypto_auth_hmacsha256_update(&state, suffix.data(), suffix.size());
  SecretKey output;
  crypto_auth_hmacsha256_final(&state, output.bytes.data());
  return output;
}

class SymmetricState {
 public:
  SymmetricState() {
    std::ranges::copy(protocol_name, hash_.begin());
    chaining_key_.bytes = hash_;
  }

  const Hash& get_hash() const { return hash_; }
  void mix_hash(ByteView data) { hash_ = Hasher().update(hash_).update(data).finish(); }

  std::pair<SecretKey, SecretKey> derive_keys(ByteView input) const {
    const SecretKey extracted = compute_hmac(chaining_key_, input);
    const SecretKey first = compute_hmac(extracted, FixedBytes<1>{1});
    return {first, compute_hmac(extracted, first.bytes, FixedBytes<1>{2})};
  }

  // MixKey of the exchange between `secret` and `peer_key`, then EncryptAndHash. False for a key of small order.
  bool seal_field(const SecretKey& secret, ByteView peer_key, ByteView plaintext, Bytes& output) {
    SecretKey shared;
    if (crypto_scalarmult(shared.bytes.data(), secret.bytes.data(), peer_key.data()) != 0) return false;
    const auto [chaining_key, key] = derive_keys(shared.bytes);
    chaining_key_ = chaining_key;
    const size_t offset = output.size();
    NoiseCipher(key).seal_message(plaintext, output, hash_);
    mix_hash(ByteView(output).subspan(offset));
    return true;
  }

 private:
  Hash hash_{};
  SecretKey chaining_key_;
};

}  // namespace

FixedBytes<12> NoiseCipher::take_nonce() {
  FixedBytes<12> nonce{};
  std::ranges::copy(std::bit_cast<FixedBytes<8>>(next_nonce_++), nonce.begin() + 4);
  return nonce;
}

void NoiseCipher::seal_message(ByteView plaintext, Bytes& output, ByteView associated_data) {
  const size_t offset = output.size();
  output.resize(offset + plaintext.size() + tag_bytes);
  crypto_aead_chacha20poly1305_ietf_encrypt(output.data() + offset, nullptr, plaintext.data(), plaintext.size(),
                                            associated_data.data(), associated_data.size(), nullptr,
                                            take_nonce().data(), key_.bytes.data());
}

std::optional<size_t> NoiseCipher::open_message(ByteView ciphertext, MutableByteView plaintext) {
  if (ciphertext.size() < tag_bytes) return std::nullopt;
  const size_t size = ciphertext.size() - tag_bytes;
  TUVALO_ASSERT(plaintext.size() >= size);
  const int status =
      crypto_aead_chacha20poly1305_ietf_decrypt(plaintext.data(), nullptr, nullptr, ciphertext.data(),
                                                ciphertext.size(), nullptr, 0, take_nonce().data(), key_.bytes.data());
  return status == 0 ? std::optional(size) : std::nullopt;
}

NoiseStaticKey NoiseStaticKey::from_secret(const SecretKey& secret) {
  initialize_sodium();
  NoiseStaticKey key{.secret = secret};
  TUVALO_ASSERT(crypto_scalarmult_base(key.public_key.data(), secret.bytes.data()) == 0);
  return key;
}

std::optional<NoiseChannel> answer_noise_handshake(ByteView prologue, const NoiseStaticKey& static_key,
                                                   const SecretKey& ephemeral_secret, ByteView first_message,
                                                   ByteView payload) {
  if (first_message.size() < key_bytes) return std::nullopt;
  const ByteView peer_key = first_message.first(key_bytes);
  const FixedBytes<32> ephemeral_key = NoiseStaticKey::from_secret(ephemeral_secret).public_key;
  SymmetricState state;
  for (const ByteView part : {prologue, peer_key, first_message.subspan(key_bytes), ByteView(ephemeral_key)})
    state.mix_hash(part);
  Bytes reply(ephemeral_key.begin(), ephemeral_key.end());
  if (!state.seal_field(ephemeral_secret, peer_key, static_key.public_key, reply) ||
      !state.seal_field(static_key.secret, peer_key, payload, reply)) {
    return std::nullopt;
  }
  const auto [initiator_key, responder_key] = state.derive_keys({});
  return NoiseChannel{std::move(reply), state.get_hash(), NoiseCipher(responder_key), NoiseCipher(initiator_key)};
}

}  // namespace tuvalo::crypto
