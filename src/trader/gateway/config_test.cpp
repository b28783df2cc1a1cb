#include "gateway/config.hpp"

#include <gmock/gmock.h>

#include "storage/storage_testing.hpp"

namespace tuvalo::gateway {
namespace {

using testing::HasSubstr;

struct ConfigTest : testing::Test {
  storage::TemporaryDirectory directory;
  const Path credentials_path = directory.get_path() / "data/credentials.toml";

  Result<Credentials> read_credentials() const {
    return read_or_create_credentials(credentials_path.parent_path(), directory.get_path() / "keys/trade.key");
  }

  Result<Config> read(const std::string& extra_lines) const {
    const Path path = directory.get_path() / "gateway.toml";
    TUVALO_TRY(launch::replace_text_file(path, "key_file = 'trade.key'\r\ndata_directory = 'data'\r\n" + extra_lines));
    return read_config(path);
  }
};

TEST_F(ConfigTest, NamesWhatIsWrong) {
  const std::string genesis = "genesis_file = 'genesis.toml'\n";
  EXPECT_EQ(read(genesis).value().key_file, directory.get_path() / "trade.key");
  EXPECT_THAT(read("").error().message, HasSubstr("expected genesis_file"));
  EXPECT_THAT(read(genesis + "listen = '0.0.0.0:8470'").error().message, HasSubstr("expected a loopback address"));
  EXPECT_THAT(read(genesis + "accounts_directory = 'keys'").error().message, HasSubstr("either key_file or"));
  EXPECT_THAT(read(genesis + "listn = ''").error().message, HasSubstr("listn"));
}

TEST_F(ConfigTest, MovesExistingCredentialsOutOfTheDataDirectory) {
  const std::string text = fmt::format("api_key = '{:k<32}'\napi_secret = '{:s<32}'\n", "", "");
  ASSERT_TRUE(launch::create_text_file(credentials_path, text, launch::FileAccess::owner_only));
  EXPECT_EQ(read_credentials().value().api_secret, std::string(32, 's'));
  EXPECT_EQ(read_symlink(credentials_path).parent_path(), "../keys");
  EXPECT_EQ(launch::read_text_file(credentials_path, launch::FileAccess::owner_only).value(), text);
  remove(credentials_path);
  EXPECT_NE(read_credentials().value().api_secret, std::string(32, 's'));
}

TEST_F(ConfigTest, RefusesToKeepTheSecretInTheDataDirectory) {
  ASSERT_TRUE(launch::create_text_file(directory.get_path() / "keys", "not a directory"));
  const Result<Credentials> credentials = read_credentials();
  ASSERT_FALSE(credentials);
  EXPECT_THAT(credentials.error().message, HasSubstr("leave a symbolic link"));
  rename(credentials_path, directory.get_path() / "moved.toml");
  create_symlink(directory.get_path() / "moved.toml", credentials_path);
  EXPECT_TRUE(read_credentials());
}

TEST_F(ConfigTest, NamesTheMissingTargetOfTheCredentialsLink) {
  ASSERT_TRUE(read_credentials());
  remove_all(directory.get_path() / "keys");
  EXPECT_THAT(read_credentials().error().message, HasSubstr("links to ../keys/credentials-"));
}

TEST_F(ConfigTest, CreatesPrivateCredentialsOnce) {
  const Credentials first = read_credentials().value();
  EXPECT_EQ(read_credentials().value().api_secret, first.api_secret);
  EXPECT_TRUE(is_symlink(credentials_path));
  EXPECT_NE(first.api_key, first.api_secret);
  std::filesystem::permissions(credentials_path, std::filesystem::perms::others_read,
                               std::filesystem::perm_options::add);
  EXPECT_FALSE(read_credentials());
}

}  // namespace
}  // namespace tuvalo::gateway
