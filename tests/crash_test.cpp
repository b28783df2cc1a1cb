// Killed validators lose no saved trade and change no finalized block.
#include <gtest/gtest.h>

#include <csignal>

#include "harness/cluster.hpp"

namespace tuvalo::harness {
namespace {

// The hash and the result root of each block up to `last_height`.
std::vector<json::value> read_blocks(const std::string& url, int64_t last_height) {
  std::vector<json::value> blocks;
  for (int64_t height = 1; height <= last_height; ++height) {
    const json::object block = wait_for_block(url, height);
    blocks.emplace_back(json::array{block.at("hash"), block.at("result_root")});
  }
  return blocks;
}

void expect_order_to_execute(const Cluster& cluster) {
  const auto trader = cluster.connect_trader(99);
  protocol::ClientOrderId id = 1'000'000'000;
  // The first attempts may precede the restored oracle prices.
  EXPECT_TRUE(wait_until(default_timeout, [&] {
    const auto progress =
        trader->submit(make_order(cluster.get_devnet(), ++id, protocol::Side::buy)).wait_until_final();
    return progress && progress->outcome && !progress->outcome->refusal;
  }));
}

TEST(CrashTest, KillingOneAndThenAllUnderLoadLosesNothing) {
  // With fewer than 8 cores, a validator would by default not start every kind of thread.
  const Cluster cluster({"--stakes", "3,3,2,2", "--set", "threads.has_network_threads=true", "--set",
                         "threads.ingress=4", "--set", "threads.peer=2"});
  const auto load = cluster.start_load({"--rate", "1000", "--duration", "15"});
  cluster.wait_for_progress(0, 30);

  cluster.signal_validator(1, SIGKILL);
  cluster.wait_for_progress(0, 20);
  cluster.run_command("start", {"--validator", "1"});
  cluster.wait_for_progress(1, 20);

  const std::vector<json::value> blocks = read_blocks(cluster.get_url(0), cluster.get_height(0));
  for (size_t index = 0; index < 4; ++index) cluster.signal_validator(index, SIGKILL);
  cluster.run_command("start");
  for (size_t index = 0; index < 4; ++index) {
    cluster.wait_for_progress(index);
    EXPECT_EQ(read_blocks(cluster.get_url(index), std::ssize(blocks)), blocks);
  }

  const json::object report = cluster.finish_load(*load);
  EXPECT_EQ(report.at("unresolved"), 0);
  EXPECT_GT(report.at("fills").as_int64(), 0);
  expect_order_to_execute(cluster);
}

TEST(CrashTest, ValidatorWithEmptyDiskCatchesUpAndVotes) {
  const Cluster cluster({"--snapshot-blocks", "50"});
  const auto load = cluster.start_load({"--rate", "500", "--duration", "10"});
  cluster.wait_for_progress(0, 100);
  cluster.run_command("down", {"--validator", "3"});
  std::filesystem::remove_all(std::string(cluster.get_validator(3).at("data_dir").as_string()));
  cluster.run_command("start");
  ASSERT_TRUE(
      wait_until(default_timeout, [&] { return wait_for_state(cluster.get_url(3), "live").at("is_voting") == true; }));

  // From here on no block is final without the restored validator's vote.
  cluster.signal_validator(0, SIGKILL);
  cluster.wait_for_progress(3, 20);
  cluster.run_command("start");
  cluster.wait_for_progress(0);
  EXPECT_EQ(cluster.finish_load(*load).at("unresolved"), 0);
}

}  // namespace
}  // namespace tuvalo::harness
