// A node that cannot start exits with code 1 and names the cause.
#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "harness/cluster.hpp"
#include "net/http.hpp"

namespace tuvalo::harness {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class StartupTest : public testing::Test {
 protected:
  static void edit_file(const Path& path, const std::function<std::string(std::string)>& edit) {
    const std::string text = edit(require_value(launch::read_text_file(path)));
    require_value(launch::replace_text_file(path, text, launch::FileAccess::owner_only));
  }

  static void replace_text(const Path& path, const std::string& old_text, const std::string& new_text) {
    edit_file(path, [&](const std::string& text) { return boost::replace_first_copy(text, old_text, new_text); });
  }

  std::string fail_validator() const { return run_tuvalo_to_failure({"validator", "--config", config_path}); }

  Cluster cluster{{"--validators", "1", "--observers", "0"}, "create"};
  Path config_path = cluster.get_config_path(0);
  Path key_path = config_path.parent_path() / "keys" / "consensus.key";
};

TEST_F(StartupTest, RefusesMissingFileAndDirectory) {
  EXPECT_THAT(run_tuvalo_to_failure({"validator", "--config", cluster.get_path("absent.toml")}),
              HasSubstr("absent.toml: No such file"));
  EXPECT_THAT(run_tuvalo_to_failure({"validator", "--config", config_path.parent_path()}), HasSubstr("Is a directory"));
}

TEST_F(StartupTest, RefusesMistypedKey) {
  replace_text(config_path, "data_directory", "data_directroy");
  EXPECT_THAT(fail_validator(), HasSubstr("config.toml:3: data_directroy: unknown key"));
}

TEST_F(StartupTest, RefusesMalformedValue) {
  replace_text(config_path, "peer = \"127.0.0.1:", "peer = \"127.0.0.1:x");
  EXPECT_THAT(fail_validator(), AllOf(HasSubstr("listen.peer"), HasSubstr("no valid port")));
}

TEST_F(StartupTest, AcceptsByteOrderMarkAndCarriageReturns) {
  for (const Path& path : {config_path, key_path, cluster.get_devnet().get_genesis_path()}) {
    edit_file(path,
              [](const std::string& text) { return "\xEF\xBB\xBF" + boost::replace_all_copy(text, "\n", "\r\n\r\n"); });
  }
  EXPECT_THAT(run_tuvalo_to_success({"validator", "--check", "--config", config_path}), HasSubstr("is valid"));
}

TEST_F(StartupTest, RefusesEditedGenesisAndGenesisOfAnotherChain) {
  const Path genesis_path = cluster.get_devnet().get_genesis_path();
  const std::string original = require_value(launch::read_text_file(genesis_path));
  replace_text(genesis_path, "block_interval_ms = 50", "block_interval_ms = 60");
  EXPECT_THAT(fail_validator(), HasSubstr("was changed after it was assembled"));

  const Cluster other({}, "create");
  std::filesystem::copy(other.get_devnet().get_genesis_path(), genesis_path,
                        std::filesystem::copy_options::overwrite_existing);
  EXPECT_THAT(fail_validator(), HasSubstr("wrong genesis"));
  require_value(launch::replace_text_file(genesis_path, original));
}

TEST_F(StartupTest, RefusesKeyFileThatOthersCanRead) {
  std::filesystem::permissions(key_path, std::filesystem::perms::group_read, std::filesystem::perm_options::add);
  EXPECT_THAT(fail_validator(), AllOf(HasSubstr("consensus.key"), HasSubstr("chmod 600")));
}

TEST_F(StartupTest, RefusesPortInUse) {
  const protocol::ValidatorAddresses& addresses = cluster.get_devnet().genesis.validators[0].descriptor.addresses;
  for (const std::string& address : {addresses.peer, addresses.sync, addresses.client, addresses.http}) {
    const auto server =
        require_value(net::start_http_server({.address = require_value(net::parse_address(address))},
                                             [](const auto&, const auto& responder) { responder->reply({404}); }));
    EXPECT_THAT(fail_validator(), HasSubstr(address + ": Address already in use"));
  }
}

TEST_F(StartupTest, RefusesSecondProcessOnDataDirectory) {
  cluster.run_command("start");
  cluster.wait_for_progress(0);
  EXPECT_THAT(fail_validator(), AllOf(HasSubstr("validator-0/data"), HasSubstr("in use")));
  EXPECT_THAT(run_tuvalo_to_failure({"init", "--config", config_path}), HasSubstr("already has a safety record"));
  cluster.wait_for_progress(0);
}

}  // namespace
}  // namespace tuvalo::harness
