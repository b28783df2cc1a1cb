#include "crypto/keys.hpp"

#include <gmock/gmock.h>

#include <boost/algorithm/string.hpp>
#include <set>

namespace tuvalo::crypto {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(Mnemonic, WordListHasPublishedHash) {
  Hasher hasher;
  for (uint32_t index = 0; index < 2048; ++index) {
    const std::string phrase =
        encode_phrase(FixedBytes<16>{static_cast<uint8_t>(index >> 3), static_cast<uint8_t>(index << 5)});
    hasher.update(to_bytes(phrase.substr(0, phrase.find(' ')) + "\n"));
  }
  EXPECT_EQ(to_hex(hasher.finish()), "2f5eed53a4727b4bf8880d8f3f199efc90e58503646d9ff8eff3a2ed3b24dbda");
}

TEST(Mnemonic, MatchesBip39Vector) {
  const std::string phrase = encode_phrase(Bytes(16, 0));
  EXPECT_TRUE(phrase.ends_with("abandon abandon about"));
  EXPECT_EQ(to_hex(derive_wallet_seed(phrase, "TREZOR").value().bytes),
            "c55257c360c07c72029aebc1b53c05ed0362ada38ead3e3e9efa3708e5349553"
            "1f09a6987599d18264c1e1c92f2cf141630c7a3c4ab7c81b2f001698e7463b04");
}

TEST(Mnemonic, RestoresEveryLengthDespiteFormatting) {
  SeededRandom random(1);
  for (size_t size = 16; size <= 32; size += 4) {
    const std::string phrase = encode_phrase(ByteView(random.generate_bytes<32>()).first(size));
    const std::string edited =
        "\xef\xbb\xbf " + boost::replace_all_copy(boost::to_upper_copy(phrase), " ", "\r\n\t\xc2\xa0") + "\n\n";
    EXPECT_EQ(derive_wallet_seed(edited).value(), derive_wallet_seed(phrase).value());
  }
  EXPECT_EQ(std::ranges::count(generate_phrase(random), ' '), 23);
}

TEST(Mnemonic, ErrorsNamePositionAndQuoteNoWord) {
  const std::string phrase = encode_phrase(Bytes(16, 0));
  const auto get_error = [](const std::string& text) { return derive_wallet_seed(text).error().message; };
  EXPECT_THAT(get_error(boost::replace_nth_copy(phrase, "abandon", 2, "abandno")),
              testing::AllOf(HasSubstr("word 3 "), Not(HasSubstr("aband"))));
  EXPECT_THAT(get_error(boost::replace_first_copy(phrase, "about", "zzz")), HasSubstr("word 12 "));
  EXPECT_THAT(get_error(boost::replace_first_copy(phrase, "about", "abandon")), HasSubstr("checksum"));
  EXPECT_THAT(get_error(phrase + " about"), HasSubstr("13 words"));
  EXPECT_THAT(get_error(""), HasSubstr("0 words"));
  EXPECT_THAT(derive_wallet_seed(phrase, "caf\xc3\xa9").error().message, HasSubstr("non-ASCII"));
}

TEST(SubAccount, SharesNoKeyWithItsOwnerOrAnotherSubAccount) {
  std::set<PublicKey> public_keys;
  for (const uint8_t seed : {1, 2}) {
    const TraderKeys owner = TraderKeys::from_seed(Hash{seed});
    EXPECT_EQ(owner.derive_sub_account(0).viewer_key, owner.viewer_key);
    for (const uint32_t index : {0U, 1U, 2U, UINT32_MAX}) {
      const TraderKeys keys = owner.derive_sub_account(index);
      public_keys.insert(
          {keys.account_key.get_public_key(), keys.stealth_public_keys.spend_key, keys.stealth_public_keys.viewer_key});
    }
  }
  EXPECT_EQ(public_keys.size(), 2 * 4 * 3);
}

TEST(ViewerKey, TextRoundTripsAndDetectsEveryMistypedCharacter) {
  const ViewerKey key = TraderKeys::from_seed(Hash{1}).viewer_key;
  const std::string text = format_viewer_key(key);
  EXPECT_EQ(parse_viewer_key("\xef\xbb\xbf" + boost::to_upper_copy(text) + "\r\n").value(), key);
  for (size_t offset = text.rfind('-') + 1; offset < text.size(); ++offset) {
    for (const char replacement : {text[offset] == '0' ? '1' : '0', 'x'}) {
      std::string mistyped = text;
      mistyped[offset] = replacement;
      EXPECT_THAT(parse_viewer_key(mistyped).error().message, HasSubstr("checksum"));
    }
  }
  EXPECT_THAT(parse_viewer_key(text + "0").error().message, HasSubstr("169 digits"));
  EXPECT_THAT(parse_viewer_key("").error().message, HasSubstr("not a viewer key"));
  EXPECT_THAT(parse_viewer_key(format_viewer_key({})).error().message, HasSubstr("invalid secp256k1 key"));
}

TEST(ViewerKey, IsNeitherAccountKeyNorSpendKey) {
  const TraderKeys keys = TraderKeys::from_seed(Hash{1});
  const Signature signature = SigningKey::from_seed(keys.viewer_key.secret.bytes).sign({5});
  EXPECT_FALSE(verify_signature(keys.account_key.get_public_key(), {5}, signature));
  EXPECT_FALSE(verify_signature(keys.spend_key.get_public_key(), {5}, signature));
}

}  // namespace
}  // namespace tuvalo::crypto
