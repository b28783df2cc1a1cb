#include "observer/config.hpp"

#include <gmock/gmock.h>

#include <regex>

#include "api/chain_testing.hpp"
#include "launch/genesis_file.hpp"

namespace tuvalo::observer {
namespace {

using storage::require_value;
using testing::HasSubstr;

Result<ObserverConfig> parse_config(const std::string& text,
                                    const protocol::Genesis& genesis = api::SyntheticChain().genesis) {
  const storage::TemporaryDirectory directory;
  TUVALO_TRY(launch::create_text_file(directory.get_path() / "genesis.toml", launch::format_genesis(genesis)));
  TUVALO_TRY(launch::create_text_file(directory.get_path() / "observer.toml", text));
  return read_observer_config(directory.get_path() / "observer.toml");
}

TEST(ObserverConfig, CommentedKeysOfTheExampleShowTheDefaults) {
  const std::string example = require_value(launch::read_text_file("config/observer.toml"));
  const ObserverConfig config =
      require_value(parse_config(std::regex_replace(example, std::regex("# (\\w+ = )"), "$1")));
  const auto get_settings = [](const ObserverConfig& source) {
    return encode(source.listen, source.max_body_bytes, source.verifies_proofs, source.start_height,
                  source.thread_count, source.upstream_timeout);
  };
  EXPECT_EQ(get_settings(config), get_settings({}));
  EXPECT_EQ(config.upstream_urls.size(), config.genesis.validators.size());
}

TEST(ObserverConfig, NamesAnInvalidSetting) {
  const auto get_error = [](const std::string& lines) {
    const auto config = parse_config("genesis_file = 'genesis.toml'\ndata_directory = 'data'\n" + lines);
    return config ? "no error" : config.error().message;
  };
  EXPECT_THAT(get_error("max_body_bytes = 5"), HasSubstr("max_body_bytes"));
  EXPECT_THAT(get_error("max_body_bytes = 0\nverify_proofs = true"), HasSubstr("verify_proofs"));
  EXPECT_THAT(get_error("start_height = 0"), HasSubstr("start_height"));
  EXPECT_THAT(get_error("[[upstreams]]\nurl = 'observer:80'"), HasSubstr("observer:80"));
  EXPECT_THAT(get_error(fmt::format("chain_id = '{:064}'", 0)), HasSubstr("chain"));
}

TEST(ObserverConfig, SkipsAMalformedAddressOfTheGenesis) {
  protocol::Genesis genesis = api::SyntheticChain().genesis;
  genesis.validators[0].descriptor.addresses.http = "http://127.0.0.1:4";
  const auto config = parse_config("genesis_file = 'genesis.toml'\ndata_directory = 'data'", genesis);
  EXPECT_EQ(require_value(config).upstream_urls.size(), 3);
}

}  // namespace
}  // namespace tuvalo::observer
