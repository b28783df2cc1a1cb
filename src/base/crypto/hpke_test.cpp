#include "crypto/hpke.hpp"

#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <fstream>

#include "crypto/random.hpp"

namespace tuvalo::crypto {
namespace {

Bytes get_bytes(const boost::json::value& object, std::string_view key) {
  return parse_hex(object.at(key).as_string()).value();
}

X25519KeyPair get_key_pair(const boost::json::value& object, std::string_view key) {
  return X25519KeyPair::from_secret(decode<SecretKey>(get_bytes(object, key)).value());
}

TEST(Hpke, MatchesRfc9180Vectors) {
  std::ifstream file("../shared/data/crypto/hpke.json");
  if (!file) GTEST_SKIP() << "../shared/data/crypto/hpke.json is absent";
  const boost::json::value suite = boost::json::parse(std::string(std::istreambuf_iterator<char>(file), {})).at(0);
  ASSERT_EQ(suite.at("aead_id"), 1);

  const X25519KeyPair ephemeral = get_key_pair(suite, "skEm");
  const X25519KeyPair recipient = get_key_pair(suite, "skRm");
  EXPECT_EQ(encode(ephemeral.public_key), get_bytes(suite, "enc"));
  const HpkeContext sender = set_up_hpke_sender(ephemeral, recipient.public_key, get_bytes(suite, "info")).value();
  const HpkeContext receiver = set_up_hpke_recipient(recipient, ephemeral.public_key, get_bytes(suite, "info")).value();

  AesGcm cipher;
  ASSERT_FALSE(suite.at("encryptions").as_array().empty());
  for (const auto& encryption : suite.at("encryptions").as_array()) {
    const uint64_t sequence = encryption.at("sequence_number").as_int64();
    const Bytes associated_data = get_bytes(encryption, "aad");
    Bytes plaintext = get_bytes(encryption, "pt");
    Bytes sealed(plaintext.size() + aes_tag_size);
    cipher.seal(sender.key, sender.compute_nonce(sequence), associated_data, plaintext, sealed);
    EXPECT_EQ(sealed, get_bytes(encryption, "ct"));
    wipe_bytes(plaintext);
    EXPECT_TRUE(cipher.open(receiver.key, receiver.compute_nonce(sequence), associated_data, sealed, plaintext));
    EXPECT_EQ(plaintext, get_bytes(encryption, "pt"));
  }
}

AesSiv::Sealed seal_with_openssl(const SecretKey& key, const AesSiv::Message& message) {
  EVP_CIPHER* cipher = EVP_CIPHER_fetch(nullptr, "AES-128-SIV", nullptr);
  const CipherContext context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  AesSiv::Sealed sealed;
  int size = 0;
  EXPECT_EQ(EVP_EncryptInit_ex(context.get(), cipher, nullptr, key.bytes.data(), nullptr), 1);
  EXPECT_EQ(EVP_EncryptUpdate(context.get(), sealed.ciphertext.data(), &size, message.data(), message.size()), 1);
  EXPECT_EQ(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, aes_tag_size, sealed.tag.data()), 1);
  EVP_CIPHER_free(cipher);
  return sealed;
}

TEST(AesSiv, MatchesOpenSslIncludingCounterCarries) {
  SeededRandom random(1);
  size_t carry_count = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    const SecretKey key(random.generate_bytes<32>());
    const AesSiv::Message message = random.generate_bytes<40>();
    const AesSiv::Sealed expected = seal_with_openssl(key, message);
    AesSiv cipher(key);
    ASSERT_EQ(cipher.seal(message).tag, expected.tag);
    ASSERT_EQ(cipher.seal(message).ciphertext, expected.ciphertext);
    ASSERT_EQ(cipher.open(expected), message);
    carry_count += expected.tag.back() >= 0xfe;
  }
  EXPECT_GT(carry_count, 0);
}

}  // namespace
}  // namespace tuvalo::crypto
