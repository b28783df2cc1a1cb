#include "gateway/config.hpp"

#include <gmock/gmock.h>

#include "storage/storage_testing.hpp"

namespace tuvalo::gateway {
namespace {

using testing::HasSubstr;

struct ConfigTest : testing::Test {
  storage::TemporaryDirectory directory;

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
  EXPECT_THAT(read(genesis + "listn = ''").error().message, HasSubstr("listn"));
}

TEST_F(ConfigTest, CreatesPrivateCredentialsOnce) {
  const Credentials first = read_or_create_credentials(directory.get_path()).value();
  EXPECT_EQ(read_or_create_credentials(directory.get_path()).value().api_secret, first.api_secret);
  EXPECT_NE(first.api_key, first.api_secret);
  std::filesystem::permissions(directory.get_path() / "credentials.toml", std::filesystem::perms::others_read,
                               std::filesystem::perm_options::add);
  EXPECT_FALSE(read_or_create_credentials(directory.get_path()));
}

}  // namespace
}  // namespace tuvalo::gateway
