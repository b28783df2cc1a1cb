// Internal to this library: AES-128 modes for short messages, on contexts that are set up once. Not thread-safe.
#pragma once

#include <openssl/evp.h>

#include "crypto/secret.hpp"

namespace tuvalo::crypto {

using AesKey = SecretBytes<16>;
using AesBlock = FixedBytes<16>;
using GcmNonce = FixedBytes<12>;
inline constexpr size_t aes_tag_size = 16;

using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

// In both directions `sealed` is the ciphertext followed by the tag. The key schedule is kept until the key changes.
class AesGcm {
 public:
  AesGcm();

  void seal(const AesKey& key, const GcmNonce& nonce, ByteView associated_data, ByteView plaintext,
            MutableByteView sealed);
  [[nodiscard]] bool open(const AesKey& key, const GcmNonce& nonce, ByteView associated_data, ByteView sealed,
                          MutableByteView plaintext);

 private:
  void transform(const AesKey& key, const GcmNonce& nonce, bool is_encrypting, ByteView associated_data, ByteView input,
                 uint8_t* output);

  CipherContext context_;
  std::optional<AesKey> key_;
};

// Encrypts or decrypts in counter mode, with a big-endian 128-bit counter. Thread-safe.
void apply_aes_ctr(const AesKey& key, const AesBlock& first_counter, MutableByteView bytes);

// AES-SIV (RFC 5297) for 40-byte messages with no associated data. OpenSSL's own needs a new context per message:
// see journal/decisions/envelope.md.
class AesSiv {
 public:
  using Message = FixedBytes<40>;
  struct Sealed {
    AesBlock tag{};
    Message ciphertext{};
  };

  explicit AesSiv(const SecretKey& key);

  Sealed seal(const Message& message);
  [[nodiscard]] std::optional<Message> open(const Sealed& sealed);

 private:
  AesBlock compute_tag(Message message);
  Message apply_keystream(const AesBlock& tag, Message message);

  CipherContext mac_cipher_;
  CipherContext counter_cipher_;
  AesKey padding_subkey_;  // K2 of CMAC.
  AesKey zero_block_mac_;  // The initial value of S2V.
};

}  // namespace tuvalo::crypto
