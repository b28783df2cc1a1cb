#include "wallet/key_file.hpp"

#include <gmock/gmock.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "storage/storage_testing.hpp"

namespace tuvalo::wallet {
namespace {

using storage::require_value;
using testing::HasSubstr;

class KeyFileTest : public testing::Test {
 protected:
  Path write_file(const std::string& name, const std::string& text) {
    require_value(launch::replace_text_file(directory.get_path() / name, text, launch::FileAccess::owner_only));
    return directory.get_path() / name;
  }

  const storage::TemporaryDirectory directory;
  const Path path = directory.get_path() / "trader.key";
  const crypto::TraderKeys keys = crypto::TraderKeys::from_seed(Bytes(32, 1));
};

TEST_F(KeyFileTest, RestoresEveryKeyAndNeverOverwrites) {
  require_value(create_key_file(path, keys));
  EXPECT_FALSE(create_key_file(path, keys));
  const std::string edited =
      "\xEF\xBB\xBF\r\n" + boost::to_upper_copy(require_value(launch::read_text_file(path))) + "\r\n";
  const crypto::TraderKeys restored = require_value(read_trader_keys(write_file("edited.key", edited)));
  EXPECT_EQ(restored.account_key.get_secret(), keys.account_key.get_secret());
  EXPECT_EQ(restored.spend_key.get_secret(), keys.spend_key.get_secret());
  EXPECT_EQ(restored.viewer_key, keys.viewer_key);
  EXPECT_EQ(restored.stealth_public_keys, keys.stealth_public_keys);
}

TEST_F(KeyFileTest, APassphraseEncryptsTheFile) {
  require_value(create_key_file(path, TradeKey{keys.spend_key, {7}}, "correct horse", {1, 64}));
  EXPECT_THAT(require_value(launch::read_text_file(path)),
              testing::Not(HasSubstr(to_hex(keys.spend_key.get_secret().bytes))));
  EXPECT_THAT(read_key_file(path, write_file("wrong", "other\n")).error().message, HasSubstr("cannot decrypt"));
  const Path passphrase_path = write_file("right", "correct horse\r\n");
  const TradeKey signer = get_signer(require_value(read_key_file(path, passphrase_path)));
  EXPECT_EQ(signer.key.get_public_key(), keys.spend_key.get_public_key());
  EXPECT_EQ(signer.account, crypto::AccountId{7});
  EXPECT_THAT(read_trader_keys(path, passphrase_path).error().message, HasSubstr("trade-only"));
}

TEST_F(KeyFileTest, ReadsFilesOfFormatVersion1) {
  const Path passphrase_path = write_file("passphrase", "sample\n");
  for (const std::string name : {"plain.sample", "encrypted.sample"}) {
    const Path copy = write_file(name, require_value(launch::read_text_file("src/trader/wallet/samples/" + name)));
    EXPECT_EQ(require_value(read_trader_keys(copy, passphrase_path)).viewer_key, keys.viewer_key);
  }
}

TEST_F(KeyFileTest, APassphraseMatchesInEveryUnicodeNormalForm) {
  require_value(create_key_file(path, keys, "cafe\u0301 \uFF21", {1, 64}));
  for (const std::string form : {"caf\u00E9 \uFF21", "cafe\u0301 \uFF21", "caf\u00E9 A", "cafe\u0301 A"}) {
    EXPECT_EQ(require_value(read_trader_keys(path, write_file("passphrase", form))).viewer_key, keys.viewer_key);
  }
  EXPECT_FALSE(read_key_file(path, write_file("passphrase", "cafe A")));
}

// Release 0.3.0 wrote the sample, under the decomposed form.
TEST_F(KeyFileTest, OpensAFileWhosePassphraseWasNotNormalized) {
  const Path copy =
      write_file("sample", require_value(launch::read_text_file("src/trader/wallet/samples/unnormalized.sample")));
  for (const std::string form : {"cafe\u0301", "caf\u00E9"}) {
    EXPECT_TRUE(read_key_file(copy, write_file("passphrase", form)));
  }
}

TEST_F(KeyFileTest, NamesATypingErrorAViewerKeyAndOpenPermissions) {
  require_value(create_key_file(path, keys));
  std::string text = require_value(launch::read_text_file(path));
  text[40] = text[40] == '0' ? '1' : '0';
  for (const size_t size : {text.size(), size_t{25}}) {
    EXPECT_THAT(read_key_file(write_file("damaged", text.substr(0, size))).error().message, HasSubstr("checksum"));
  }
  EXPECT_THAT(read_key_file(write_file("viewer", crypto::format_viewer_key(keys.viewer_key))).error().message,
              HasSubstr("cannot sign"));
  std::filesystem::permissions(path, std::filesystem::perms::others_read, std::filesystem::perm_options::add);
  EXPECT_FALSE(read_key_file(path));
}

}  // namespace
}  // namespace tuvalo::wallet
