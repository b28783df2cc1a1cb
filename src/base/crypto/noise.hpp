// The responder of Noise_NX_25519_ChaChaPoly_SHA256 (the Noise Protocol Framework, revision 34):
//   -> e
//   <- e, ee, s, es
// It proves the responder's static key. The initiator is anonymous.
#pragma once

#include <optional>

#include "crypto/hash.hpp"
#include "crypto/secret.hpp"

namespace tuvalo::crypto {

// One direction of a channel.
class NoiseCipher {
 public:
  static constexpr size_t tag_bytes = 16;

  explicit NoiseCipher(const SecretKey& key) : key_(key) {}

  // Appends plaintext.size() + tag_bytes to `output`.
  void seal_message(ByteView plaintext, Bytes& output, ByteView associated_data = {});
  // Returns the size of the plaintext, or nothing unless `ciphertext` is the peer's next message. `plaintext` must have
  // room for `ciphertext` less its tag.
  std::optional<size_t> open_message(ByteView ciphertext, MutableByteView plaintext);

 private:
  FixedBytes<12> take_nonce();

  SecretKey key_;
  uint64_t next_nonce_ = 0;
};

struct NoiseStaticKey {
  static NoiseStaticKey from_secret(const SecretKey& secret);

  SecretKey secret;
  FixedBytes<32> public_key{};
};

struct NoiseChannel {
  Bytes reply;  // The second message of the handshake.
  Hash handshake_hash{};
  NoiseCipher sender;
  NoiseCipher receiver;
};

// `payload` travels encrypted in the reply. Returns nothing if `first_message` is too short, or its key has small
// order.
std::optional<NoiseChannel> answer_noise_handshake(ByteView prologue, const NoiseStaticKey& static_key,
                                                   const SecretKey& ephemeral_secret, ByteView first_message,
                                                   ByteView payload);

}  // namespace tuvalo::crypto
