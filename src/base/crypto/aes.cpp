#include "crypto/aes.hpp"

#include "util/assert.hpp"

namespace tuvalo::crypto {
namespace {

constexpr size_t block_size = sizeof(AesBlock);

CipherContext create_context(const EVP_CIPHER* cipher, const uint8_t* key) {
  CipherContext context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  TUVALO_ASSERT(context && EVP_EncryptInit_ex(context.get(), cipher, nullptr, key, nullptr) == 1);
  return context;
}

void update_cipher(const CipherContext& context, ByteView input, uint8_t* output) {
  int output_size = 0;
  TUVALO_ASSERT(EVP_CipherUpdate(context.get(), output, &output_size, input.data(), static_cast<int>(input.size())) ==
                1);
}

bool finish_cipher(const CipherContext& context) {
  AesBlock unused_output;
  int output_size = 0;
  return EVP_CipherFinal_ex(context.get(), unused_output.data(), &output_size) == 1;
}

void encrypt_blocks(const CipherContext& context, MutableByteView blocks) {
  update_cipher(context, blocks, blocks.data());
}

void xor_into(MutableByteView target, ByteView source) {
  for (size_t index = 0; index < target.size(); ++index) target[index] ^= source[index];
}

// Multiplication by x in GF(2^128), big-endian.
void double_block(AesBlock& block) {
  const uint8_t reduction = (block[0] >> 7) * 0x87;
  for (size_t index = 0; index + 1 < block_size; ++index) block[index] = (block[index] << 1) | (block[index + 1] >> 7);
  block.back() = (block.back() << 1) ^ reduction;
}

}  // namespace

AesGcm::AesGcm() : context_(create_context(EVP_aes_128_gcm(), nullptr)) {}

void AesGcm::transform(const AesKey& key, const GcmNonce& nonce, bool is_encrypting, ByteView associated_data,
                       ByteView input, uint8_t* output) {
  const bool is_new_key = key_ != key;
  if (is_new_key) key_ = key;
  const uint8_t* new_key = is_new_key ? key.bytes.data() : nullptr;
  TUVALO_ASSERT(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, new_key, nonce.data(), is_encrypting) == 1);
  update_cipher(context_, associated_data, nullptr);
  update_cipher(context_, input, output);
}

void AesGcm::seal(const AesKey& key, const GcmNonce& nonce, ByteView associated_data, ByteView plaintext,
                  MutableByteView sealed) {
  TUVALO_ASSERT(sealed.size() == plaintext.size() + aes_tag_size);
  transform(key, nonce, true, associated_data, plaintext, sealed.data());
  TUVALO_ASSERT(finish_cipher(context_));
  TUVALO_ASSERT(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, aes_tag_size, &sealed[plaintext.size()]) ==
                1);
}

bool AesGcm::open(const AesKey& key, const GcmNonce& nonce, ByteView associated_data, ByteView sealed,
                  MutableByteView plaintext) {
  TUVALO_ASSERT(sealed.size() == plaintext.size() + aes_tag_size);
  transform(key, nonce, false, associated_data, sealed.first(plaintext.size()), plaintext.data());
  AesBlock tag;
  std::ranges::copy(sealed.last(aes_tag_size), tag.begin());
  TUVALO_ASSERT(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, aes_tag_size, tag.data()) == 1);
  return finish_cipher(context_);
}

void apply_aes_ctr(const AesKey& key, const AesBlock& first_counter, MutableByteView bytes) {
  thread_local const CipherContext context = create_context(EVP_aes_128_ctr(), nullptr);
  TUVALO_ASSERT(EVP_EncryptInit_ex(context.get(), nullptr, nullptr, key.bytes.data(), first_counter.data()) == 1);
  update_cipher(context, bytes, bytes.data());
}

AesSiv::AesSiv(const SecretKey& key)
    : mac_cipher_(create_context(EVP_aes_128_ecb(), key.bytes.data())),
      counter_cipher_(create_context(EVP_aes_128_ecb(), key.bytes.data() + block_size)) {
  AesKey subkey;
  encrypt_blocks(mac_cipher_, subkey.bytes);
  double_block(subkey.bytes);
  // The CMAC of one zero block is the encryption of the first subkey.
  zero_block_mac_ = subkey;
  encrypt_blocks(mac_cipher_, zero_block_mac_.bytes);
  padding_subkey_ = subkey;
  double_block(padding_subkey_.bytes);
}

AesBlock AesSiv::compute_tag(Message message) {
  xor_into(MutableByteView(message).last(block_size), zero_block_mac_.bytes);
  AesBlock state{};
  ByteView remaining = message;
  for (; remaining.size() > block_size; remaining = remaining.subspan(block_size)) {
    xor_into(state, remaining);
    encrypt_blocks(mac_cipher_, state);
  }
  xor_into(MutableByteView(state).first(remaining.size()), remaining);
  state[remaining.size()] ^= 0x80;
  xor_into(state, padding_subkey_.bytes);
  encrypt_blocks(mac_cipher_, state);
  return state;
}

AesSiv::Message AesSiv::apply_keystream(const AesBlock& tag, Message message) {
  // RFC 5297 clears these two bits so that incrementing the counter never carries out of its last 32 bits.
  AesBlock counter = tag;
  counter[8] &= 0x7f;
  counter[12] &= 0x7f;
  FixedBytes<3 * block_size> keystream;
  for (size_t offset = 0; offset < keystream.size(); offset += block_size) {
    std::ranges::copy(counter, keystream.begin() + offset);
    for (size_t index = block_size - 1; ++counter[index] == 0;) --index;
  }
  encrypt_blocks(counter_cipher_, keystream);
  xor_into(message, keystream);
  return message;
}

AesSiv::Sealed AesSiv::seal(const Message& message) {
  const AesBlock tag = compute_tag(message);
  return {.tag = tag, .ciphertext = apply_keystream(tag, message)};
}

std::optional<AesSiv::Message> AesSiv::open(const Sealed& sealed) {
  const Message message = apply_keystream(sealed.tag, sealed.ciphertext);
  if (!is_equal_in_constant_time(compute_tag(message), sealed.tag)) return {};
  return message;
}

}  // namespace tuvalo::crypto
