#include "crypto/mnemonic.hpp"

#include <openssl/evp.h>

#include "crypto/user_text.hpp"
#include "util/assert.hpp"

namespace tuvalo::crypto {
namespace {

constexpr size_t bits_per_word = 11;
constexpr int pbkdf2_iteration_count = 2048;

constexpr std::array<std::string_view, size_t{1} << bits_per_word> word_list{
#include "bip39_english.inc"
};
static_assert(word_list.back() == "zoo");

// The entropy, then its checksum.
using PhraseBits = SecretBytes<33>;

// Returns the phrase in its canonical spelling.
Result<std::string> validate_phrase(std::string_view phrase) {
  const std::vector<std::string> words = split_lowercase_words(phrase);
  if (words.size() < 12 || words.size() > 24 || words.size() % 3 != 0) {
    return make_error("the recovery phrase has {} words: expected 12, 15, 18, 21 or 24", words.size());
  }
  PhraseBits bits;
  for (size_t position = 0; position < words.size(); ++position) {
    const auto* const found = std::ranges::lower_bound(word_list, words[position]);
    if (found == word_list.end() || *found != words[position]) {
      return make_error("word {} of the recovery phrase is not in the BIP-39 English word list", position + 1);
    }
    for (size_t offset = 0; offset < bits_per_word; ++offset) {
      const size_t bit_index = position * bits_per_word + offset;
      const size_t bit = (static_cast<size_t>(found - word_list.begin()) >> (bits_per_word - 1 - offset)) & 1;
      bits.bytes[bit_index / 8] |= bit << (7 - bit_index % 8);
    }
  }
  std::string canonical = encode_phrase(ByteView(bits.bytes).first(words.size() / 3 * 4));
  if (!canonical.ends_with(" " + words.back())) {
    return make_error("the recovery phrase does not match the checksum in word {}: a word is wrong or out of order",
                      words.size());
  }
  return canonical;
}

}  // namespace

std::string generate_phrase(RandomSource& random) {
  return encode_phrase(SecretKey(random.generate_bytes<32>()).bytes);
}

std::string encode_phrase(ByteView entropy) {
  TUVALO_ASSERT(entropy.size() >= 16 && entropy.size() <= 32 && entropy.size() % 4 == 0);
  PhraseBits bits;
  std::ranges::copy(entropy, bits.bytes.begin());
  bits.bytes[entropy.size()] = compute_sha256(entropy)[0];
  std::string phrase;
  for (size_t position = 0; position < entropy.size() / 4 * 3; ++position) {
    size_t word_index = 0;
    for (size_t bit_index = position * bits_per_word; bit_index < (position + 1) * bits_per_word; ++bit_index) {
      word_index = (word_index << 1) | ((bits.bytes[bit_index / 8] >> (7 - bit_index % 8)) & 1);
    }
    if (position > 0) phrase += ' ';
    phrase += word_list[word_index];
  }
  return phrase;
}

Result<WalletSeed> derive_wallet_seed(std::string_view phrase, std::string_view passphrase) {
  // BIP-39 requires Unicode normalization, which leaves ASCII unchanged. Other text could give a different seed here
  // than in another wallet.
  if (std::ranges::any_of(passphrase, [](unsigned char character) { return character > 0x7f; })) {
    return make_error("the BIP-39 passphrase contains a non-ASCII character");
  }
  std::string password = TUVALO_TRY(validate_phrase(phrase));
  std::string salt = "mnemonic" + std::string(passphrase);
  WalletSeed seed;
  TUVALO_ASSERT(PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()), to_bytes(salt).data(),
                                  static_cast<int>(salt.size()), pbkdf2_iteration_count, EVP_sha512(),
                                  seed.bytes.size(), seed.bytes.data()) == 1);
  for (std::string* text : {&password, &salt}) wipe_bytes({reinterpret_cast<uint8_t*>(text->data()), text->size()});
  return seed;
}

}  // namespace tuvalo::crypto
