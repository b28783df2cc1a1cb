// Authenticated encryption for stored data and sealed records (XChaCha20-Poly1305). Nonces are random and 192 bits
// long, so a key may seal any number of messages, also after a disk is rolled back. Every function is thread-safe.
#pragma once

#include "crypto/random.hpp"
#include "crypto/secret.hpp"

namespace tuvalo::crypto {

// A 24-byte nonce before the ciphertext and a 16-byte tag after it.
inline constexpr size_t aead_overhead_size = 40;

// `context` is authenticated but not stored: name there what the data is and where it belongs.
Bytes seal_bytes(const SecretKey& key, ByteView context, ByteView plaintext, RandomSource& random);
[[nodiscard]] Result<Bytes> open_bytes(const SecretKey& key, ByteView context, ByteView sealed);

// Argon2id parameters. They are stored with the ciphertext.
struct PassphraseCost {
  uint32_t pass_count = 3;
  uint32_t memory_kib = 256 * 1024;

  TUVALO_FIELDS(pass_count, memory_kib)
};

[[nodiscard]] Result<Bytes> seal_with_passphrase(std::string_view passphrase, ByteView plaintext, RandomSource& random,
                                                 PassphraseCost cost = {});
[[nodiscard]] Result<Bytes> open_with_passphrase(std::string_view passphrase, ByteView sealed);

}  // namespace tuvalo::crypto
