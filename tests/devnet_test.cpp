// The devnet commands and `tuvalo bench`.
#include <gmock/gmock.h>

#include <csignal>

#include "harness/cluster.hpp"
#include "wallet/key_file.hpp"

namespace tuvalo::harness {
namespace {

using testing::HasSubstr;

TEST(CommandLineTest, WrongUsageExitsWithCodeTwo) {
  EXPECT_THAT(run_tuvalo_to_success({"devnet", "up", "--help"}), HasSubstr("--stakes"));
  for (const Arguments& arguments : std::vector<Arguments>{{},
                                                           {"devnet"},
                                                           {"nonsense"},
                                                           {"replay"},
                                                           {"bench", "--rate", "fast"},
                                                           {"bench", "--validators", "-1"},
                                                           {"bench", "--duration", "nan"}}) {
    const ProcessResult result = run_tuvalo(arguments);
    EXPECT_EQ(result.exit_code, 2) << result.errors;
    EXPECT_FALSE(result.errors.empty());
  }
}

TEST(DevnetTest, RefusesBadOptionsAndLeavesNothingBehind) {
  const TemporaryDirectory parent;
  const Path directory = parent.get_path() / "devnet";
  const std::vector<std::pair<Arguments, std::string>> cases{
      {{"--validators", "0"}, "validator count"},
      {{"--validators", "3", "--stakes", "1,2"}, "2 stakes are given for 3 validators"},
      {{"--stakes", "1,0"}, "stake must be"},
      {{"--base-port", "65530"}, "base port"},
      {{"--epoch-blocks", "1"}, "epoch_blocks"},
      {{"--trace", parent.get_path() / "absent"}, "absent"},
      {{"--set", "lanes.fetch_dealy_ms=30"}, "lanes.fetch_dealy_ms: unknown key"}};
  for (const auto& [options, cause] : cases) {
    EXPECT_THAT(run_tuvalo_to_failure(join_arguments({"devnet", "up", "--dir", directory}, options)), HasSubstr(cause));
    EXPECT_FALSE(std::filesystem::exists(directory));
  }
  require_value(launch::create_text_file(directory / "notes", "kept"));
  EXPECT_THAT(run_tuvalo_to_failure({"devnet", "up", "--dir", directory}), HasSubstr("is not empty"));
  EXPECT_THAT(run_tuvalo_to_failure({"devnet", "down", "--dir", directory}), HasSubstr("is not a devnet directory"));
  EXPECT_EQ(launch::read_text_file(directory / "notes").value(), "kept");
}

TEST(DevnetTest, StartSkipsRunningNodesAndFundingTwiceChangesNothing) {
  const Cluster cluster({"--stakes", "5,4,3,2", "--verifiers", "1"});
  const json::object before = cluster.get_validator(1);
  EXPECT_EQ(before.at("stake"), 4);
  cluster.run_command("start");
  EXPECT_EQ(cluster.get_validator(1), before);

  cluster.run_command("fund");
  EXPECT_EQ(require_value(cluster.connect_trader(7)->read_account()).view.balance,
            cluster.get_devnet().header.initial_balance);
  EXPECT_EQ(require_value(crypto::parse_viewer_key(cluster.run_command("viewer-key", {"--trader", "7"}))),
            cluster.get_devnet().derive_trader_keys(7).viewer_key);

  cluster.run_command("down");
  EXPECT_FALSE(fetch_json(cluster.get_url(1), "/v1/status"));
  cluster.run_command("start");
  EXPECT_NE(cluster.get_validator(1).at("pid"), before.at("pid"));
  cluster.wait_for_progress(1);
}

TEST(DevnetTest, WritesTheKeyFileOfAnExistingTrader) {
  const Cluster cluster({"--traders", "2"}, "create");
  const Path path = cluster.get_path("trader.key");
  EXPECT_THAT(run_tuvalo_to_failure(
                  {"devnet", "trader-key", "--dir", cluster.get_devnet().directory, "--trader", "2", "--output", path}),
              HasSubstr("has no trader 2"));
  cluster.run_command("trader-key", {"--trader", "1", "--output", path});
  EXPECT_EQ(require_value(wallet::read_trader_keys(path)).viewer_key,
            cluster.get_devnet().derive_trader_keys(1).viewer_key);
}

TEST(DevnetTest, HostsThatEachCreateTheDirectoryFormOneChain) {
  const Cluster port_source({}, "create");
  const std::string& address = port_source.get_devnet().genesis.validators[0].descriptor.addresses.peer;
  const Path host_list = port_source.get_path("hosts");
  require_value(launch::create_text_file(host_list, "# two hosts\r\n127.0.0.2\r\n\r\n127.0.0.3 Validator\r\n"));
  const Arguments options{"--hosts",    host_list, "--validators", "4",
                          "--key-seed", "test",    "--base-port",  address.substr(address.find(':') + 1)};
  const Cluster first(options, "create");
  const Cluster second(options, "create");
  const Cluster client(options, "create");

  first.run_command("start", {"--host", "127.0.0.2"});
  second.run_command("start",
                     {"--host", "127.0.0.3", "--data-root", second.get_path("disk"), "--set", "threads.compute=2"});
  EXPECT_TRUE(first.get_validator(1).at("pid").is_null());
  EXPECT_TRUE(std::filesystem::exists(second.get_path("disk/validator-1")));
  client.run_command("fund");
  const json::object report = client.finish_load(*client.start_load({"--rate", "500", "--duration", "2"}));
  EXPECT_EQ(report.at("unresolved"), 0);
  EXPECT_GT(report.at("finalized").as_int64(), 0);
}

TEST(BenchTest, PrintsTheReportLastAndDeletesItsDevnet) {
  const TemporaryDirectory temporary;
  const ProcessResult result =
      Process({"env", "TMPDIR=" + temporary.get_path().string(), "tuvalo", "bench", "--traders", "200", "--profile",
               "cascade", "--rate", "500", "--duration", "3", "--drain-timeout", "120"})
          .wait_for_exit();
  ASSERT_EQ(result.exit_code, 0) << result.errors;
  const json::value report = json::parse(result.output.substr(result.output.rfind('\n', result.output.size() - 2) + 1));
  EXPECT_EQ(report.at("unresolved"), 0);
  EXPECT_EQ(report.at("proof_profile"), "standard");
  EXPECT_EQ(report.at("validator_count"), 4);
  EXPECT_GT(report.at("fills").as_int64(), 0);
  EXPECT_TRUE(std::filesystem::is_empty(temporary.get_path()));
}

TEST(BenchTest, CleansUpWhenInterrupted) {
  const TemporaryDirectory temporary;
  Process bench({"env", "TMPDIR=" + temporary.get_path().string(), "tuvalo", "bench", "--traders", "100", "--rate",
                 "100", "--duration", "600"});
  bench.wait_for_output("started\n");
  const devnet::Devnet devnet =
      require_value(devnet::open_devnet(*std::filesystem::directory_iterator(temporary.get_path())));
  kill(bench.get_pid(), SIGINT);
  EXPECT_EQ(bench.wait_for_exit().exit_code, 130);
  EXPECT_FALSE(fetch_json(devnet.nodes[0].http_url, "/v1/status"));
  EXPECT_TRUE(std::filesystem::is_empty(temporary.get_path()));
}

}  // namespace
}  // namespace tuvalo::harness
