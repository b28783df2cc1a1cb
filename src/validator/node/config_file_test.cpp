#include "node/config_file.hpp"

#include <gmock/gmock.h>

#include <regex>

#include "launch/genesis_file.hpp"
#include "launch/key_files.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::node {
namespace {

using launch::Path;
using storage::require_value;
using testing::HasSubstr;

// The examples of config/, next to the files that they name.
class ConfigFileTest : public testing::Test {
 protected:
  ConfigFileTest() {
    for (const char* name : {"keys", "next-keys"}) require_value(launch::create_key_directory(root / name, random));
    const auto descriptor = require_value(launch::sign_descriptor(
        {root / "keys", "test", "firm", protocol::Stake(1), launch::make_addresses({"127.0.0.1", 7400})}));
    genesis = {.name = "test", .markets = {{.name = "BTCUSDC"}}, .validators = {descriptor.statement.validator}};
    require_value(launch::create_text_file(root / "genesis.toml", launch::format_genesis(genesis)));
  }

  Path write_example(const std::string& name, bool enables_commented_keys,
                     const std::vector<std::string>& settings = {}) {
    std::string text = require_value(launch::read_text_file(Path("config") / name));
    text = std::regex_replace(text, std::regex("0{64}"), to_hex(genesis.compute_chain_id()));
    if (enables_commented_keys) text = std::regex_replace(text, std::regex(R"(\n# ([a-z_]+ = |\[\[))"), "\n$1");
    for (const std::string& setting : settings) text = require_value(launch::apply_toml_assignment(text, setting));
    require_value(launch::replace_text_file(root / name, text));
    return root / name;
  }

  storage::TemporaryDirectory directory;
  Path root = directory.get_path();
  crypto::SeededRandom random{1};
  protocol::Genesis genesis;
};

auto get_tunable_values(const ValidatorConfig& config) {
  return std::tuple(config.max_body_bytes, config.batch_interval, config.deferral_interval, config.threads.verification,
                    config.threads.compute, config.threads.peer, config.threads.has_network_threads,
                    config.executes_speculatively, config.lanes.fetch_delay, config.lanes.max_direct_bytes_per_second,
                    config.lanes.max_pool_bytes, config.verification.hedge_delay, config.verification.hedge_interval,
                    config.verification.report_interval, config.verification.checks_every_batch, config.log_level.name,
                    config.max_update_bytes, config.update_retention_blocks, config.history_retention_blocks,
                    config.max_served_bytes_per_second);
}

TEST_F(ConfigFileTest, CommentedKeysOfTheValidatorExampleShowTheDefaults) {
  const auto minimal = require_value(read_validator_config(write_example("validator.toml", false, {"core_count=8"})));
  const auto complete = require_value(read_validator_config(write_example("validator.toml", true)));
  EXPECT_EQ(minimal.genesis, genesis);
  EXPECT_EQ(get_tunable_values(minimal), get_tunable_values(complete));
  EXPECT_EQ(complete.consensus_keys.size(), 2);
  EXPECT_EQ(complete.verifiers.size(), 1);
  EXPECT_THAT(segments::get_public_urls(complete.archives),
              testing::ElementsAre("https://observer.example.com/v1/archive"));
}

TEST_F(ConfigFileTest, RefusesAnArchiveThatIsAmbiguousOrInTheDataDirectory) {
  const auto find_error = [&](const std::string& table) {
    return read_validator_config(write_example("validator.toml", false, {"archives=[{" + table + "}]"}))
        .error()
        .message;
  };
  EXPECT_THAT(find_error(""), HasSubstr("either directory or url"));
  EXPECT_THAT(find_error(R"(directory = "a", url = "http://a")"), HasSubstr("either directory or url"));
  EXPECT_THAT(find_error(R"(directory = "/var/lib/tuvalo/validator/archive")"), HasSubstr("inside data_directory"));

  create_directory(root / "disk");
  create_directory_symlink("disk", root / "link");
  const Path path =
      write_example("validator.toml", false, {"data_directory=link", R"(archives=[{directory = "disk/archive"}])"});
  const auto config = read_validator_config(path);
  ASSERT_FALSE(config);
  EXPECT_THAT(config.error().message, HasSubstr("inside data_directory"));
}

TEST_F(ConfigFileTest, ReadsTheVerifierExample) {
  require_value(launch::create_key_file(root / "keys/tls.key", launch::KeyKind::tls, random));
  const VerifierConfig config = require_value(read_verifier_config(write_example("verifier.toml", true)));
  EXPECT_EQ(config.thread_count, 8);
  EXPECT_EQ(config.validators.at(0).consensus_key, genesis.compute_chain_id());
}

TEST_F(ConfigFileTest, ReadsTheLogLevelInAnyLetterCase) {
  EXPECT_EQ(read_validator_config(write_example("validator.toml", false, {"log_level=Debug"})).value().log_level.name,
            "debug");
  EXPECT_THAT(read_verifier_config(write_example("verifier.toml", false, {"log_level=loud"})).error().message,
              HasSubstr("not debug, info, warning or error"));
}

TEST_F(ConfigFileTest, RefusesByteRatesThatStarveTheNode) {
  for (const auto& [key, min_rate] :
       {std::pair("lanes.max_direct_bytes_per_second", 100'000), std::pair("max_served_bytes_per_second", 1'000)}) {
    for (const int rate : {0, 1, min_rate - 1}) {
      const auto config =
          read_validator_config(write_example("validator.toml", false, {fmt::format("{}={}", key, rate)}));
      EXPECT_THAT(config ? "accepted" : config.error().message, HasSubstr(key)) << rate;
    }
    EXPECT_TRUE(read_validator_config(write_example("validator.toml", false, {fmt::format("{}={}", key, min_rate)})));
  }
}

TEST_F(ConfigFileTest, TheOperatorListenerLeavesLoopbackOnlyForAnEncryptedNetwork) {
  const auto read_config = [&](const std::string& host, bool is_encrypted) {
    std::vector<std::string> settings{fmt::format("listen.operator=\"{}:7404\"", host)};
    if (is_encrypted) settings.emplace_back("listen.is_operator_network_encrypted=true");
    return read_validator_config(write_example("validator.toml", false, settings));
  };
  for (const char* host : {"127.0.0.2", "[::1]", "localhost"}) EXPECT_TRUE(read_config(host, false)) << host;
  for (const char* host : {"0.0.0.0", "[::]", "10.0.0.1", "127.example.com"}) {
    const auto config = read_config(host, false);
    ASSERT_FALSE(config) << host;
    EXPECT_THAT(config.error().message, HasSubstr("expected a loopback address"));
    EXPECT_TRUE(read_config(host, true)) << host;
  }
}

TEST_F(ConfigFileTest, RefusesContradictorySettings) {
  EXPECT_THAT(read_validator_config(write_example("validator.toml", false, {"data_directory=."})).error().message,
              HasSubstr("key_directory is inside data_directory"));
  EXPECT_THAT(
      read_validator_config(write_example("validator.toml", false, {"deferral_interval_ms=500"})).error().message,
      HasSubstr("must exceed deferral_interval_ms"));
}

}  // namespace
}  // namespace tuvalo::node
