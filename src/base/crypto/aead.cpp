#include "crypto/aead.hpp"

#include "crypto/sodium.hpp"

namespace tuvalo::crypto {
namespace {

constexpr size_t nonce_size = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
static_assert(aead_overhead_size == nonce_size + crypto_aead_xchacha20poly1305_ietf_ABYTES);

constexpr uint8_t passphrase_format_version = 1;
// The cost is read before it can be authenticated, so a damaged file must not demand unbounded time or memory.
constexpr PassphraseCost min_cost{.pass_count = 1, .memory_kib = 8};
constexpr PassphraseCost max_cost{.pass_count = 16, .memory_kib = 1024 * 1024};

struct PassphraseHeader {
  uint8_t version = passphrase_format_version;
  PassphraseCost cost;
  FixedBytes<crypto_pwhash_SALTBYTES> salt{};

  TUVALO_FIELDS(version, cost, salt)
};

Result<SecretKey> derive_passphrase_key(std::string_view passphrase, const PassphraseHeader& header) {
  const auto [pass_count, memory_kib] = header.cost;
  if (pass_count < min_cost.pass_count || pass_count > max_cost.pass_count || memory_kib < min_cost.memory_kib ||
      memory_kib > max_cost.memory_kib) {
    return make_error("the Argon2id cost of {} passes and {} KiB is outside the range of {}-{} passes and {}-{} KiB",
                      pass_count, memory_kib, min_cost.pass_count, max_cost.pass_count, min_cost.memory_kib,
                      max_cost.memory_kib);
  }
  if (passphrase.empty()) return make_error("the passphrase is empty");
  initialize_sodium();
  SecretKey key;
  if (crypto_pwhash(key.bytes.data(), key.bytes.size(), passphrase.data(), passphrase.size(), header.salt.data(),
                    pass_count, size_t{memory_kib} * 1024, crypto_pwhash_ALG_ARGON2ID13) != 0) {
    return make_error("cannot allocate {} KiB for Argon2id", memory_kib);
  }
  return key;
}

}  // namespace

Bytes seal_bytes(const SecretKey& key, ByteView context, ByteView plaintext, RandomSource& random) {
  initialize_sodium();
  Bytes sealed(plaintext.size() + aead_overhead_size);
  random.fill(MutableByteView(sealed).first(nonce_size));
  crypto_aead_xchacha20poly1305_ietf_encrypt(&sealed[nonce_size], nullptr, plaintext.data(), plaintext.size(),
                                             context.data(), context.size(), nullptr, sealed.data(), key.bytes.data());
  return sealed;
}

Result<Bytes> open_bytes(const SecretKey& key, ByteView context, ByteView sealed) {
  if (sealed.size() < aead_overhead_size) {
    return make_error("encrypted data of {} bytes is shorter than the minimum of {}", sealed.size(),
                      aead_overhead_size);
  }
  initialize_sodium();
  Bytes plaintext(sealed.size() - aead_overhead_size);
  const ByteView ciphertext = sealed.subspan(nonce_size);
  if (crypto_aead_xchacha20poly1305_ietf_decrypt(plaintext.data(), nullptr, nullptr, ciphertext.data(),
                                                 ciphertext.size(), context.data(), context.size(), sealed.data(),
                                                 key.bytes.data()) != 0) {
    return make_error("decryption failed: the key is wrong or the data is damaged");
  }
  return plaintext;
}

Result<Bytes> seal_with_passphrase(std::string_view passphrase, ByteView plaintext, RandomSource& random,
                                   PassphraseCost cost) {
  PassphraseHeader header{.cost = cost};
  random.fill(header.salt);
  const SecretKey key = TUVALO_TRY(derive_passphrase_key(passphrase, header));
  Bytes sealed = encode(header);
  Encoder(sealed).write_bytes(seal_bytes(key, encode(header), plaintext, random));
  return sealed;
}

Result<Bytes> open_with_passphrase(std::string_view passphrase, ByteView sealed) {
  Decoder decoder(sealed);
  const auto header = decoder.read<PassphraseHeader>();
  if (!decoder.is_valid()) return make_error("passphrase-encrypted data of {} bytes is truncated", sealed.size());
  if (header.version != passphrase_format_version) {
    return make_error("passphrase-encrypted data has format version {}, expected {}", header.version,
                      passphrase_format_version);
  }
  const SecretKey key = TUVALO_TRY(derive_passphrase_key(passphrase, header));
  auto plaintext = open_bytes(key, encode(header), decoder.get_remaining());
  if (!plaintext) return make_error("decryption failed: the passphrase is wrong or the data is damaged");
  return plaintext;
}

}  // namespace tuvalo::crypto
