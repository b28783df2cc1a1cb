// A validator that comes back with an old, damaged or full disk, or after a long absence, catches up under load.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "harness/cluster.hpp"
#include "net/http.hpp"

namespace tuvalo::harness {
namespace {

namespace fs = std::filesystem;

Path get_data_directory(const Cluster& cluster, size_t index) {
  return std::string(cluster.get_validator(index).at("data_dir").as_string());
}

std::string read_log(const Cluster& cluster, size_t index) {
  return require_value(launch::read_text_file(std::string(cluster.get_validator(index).at("log_file").as_string())));
}

struct Progress {
  int64_t executed_height = 0;
  int64_t head_height = 0;  // of the newest block that the validator knows to be final
};

Progress read_progress(const Cluster& cluster, size_t index) {
  const std::string metrics =
      require_value(net::HttpClient(cluster.get_url(index), {.timeout = 30s}).get("/metrics")).body;
  const auto parse_metric = [&](std::string_view name) -> int64_t {
    const std::string prefix = fmt::format("\ntuvalo_{} ", name);
    return std::stoll(metrics.substr(metrics.find(prefix) + prefix.size()));
  };
  const int64_t executed_height = parse_metric("executed_height");
  return {executed_height, executed_height + parse_metric("execution_backlog_blocks")};
}

void wait_for_log_line(const Cluster& cluster, size_t index, std::string_view text, size_t log_offset = 0) {
  if (wait_until(default_timeout, [&] { return read_log(cluster, index).find(text, log_offset) != std::string::npos; }))
    return;
  throw std::runtime_error(fmt::format("validator {} did not log \"{}\"", index, text));
}

void kill_validator(const Cluster& cluster, size_t index) {
  cluster.signal_validator(index, SIGKILL);
  cluster.run_command("down", {"--validator", std::to_string(index)});
}

// Waits until the validator is live and votes. Below `min_height` it must not serve, and may vote only with at least
// `min_voting_progress`.
void wait_for_catch_up(const Cluster& cluster, size_t index, int64_t min_height, Progress min_voting_progress) {
  ASSERT_TRUE(wait_until(default_timeout, [&] {
    const std::optional<json::object> status = fetch_json(cluster.get_url(index), "/v1/status");
    if (!status) return false;
    if (status->at("finalized_height").as_int64() >= min_height) {
      return status->at("state") == "live" && status->at("is_voting") == true;
    }
    EXPECT_EQ(status->at("state"), "catching_up") << *status;
    if (status->at("is_voting") == true) {
      const Progress progress = read_progress(cluster, index);
      EXPECT_GE(progress.executed_height, min_voting_progress.executed_height) << *status;
      EXPECT_GE(progress.head_height, min_voting_progress.head_height) << *status;
    }
    return false;
  }));
}

// Starts the validator on a moving chain. Below `min_height`, it must neither serve nor vote.
void rejoin(const Cluster& cluster, size_t index, int64_t min_height) {
  cluster.run_command("start", {"--validator", std::to_string(index)});
  wait_for_catch_up(cluster, index, min_height, {.executed_height = min_height});
}

// Waits for backfill, too.
void expect_same_history(const Cluster& cluster, size_t index, size_t reference_index) {
  for (int64_t height = cluster.get_height(reference_index); height > 0; --height) {
    ASSERT_EQ(wait_for_block(cluster.get_url(index), height).at("result_root"),
              wait_for_block(cluster.get_url(reference_index), height).at("result_root"));
  }
}

// With validator 0 gone, no block is final without the vote of validator 3.
void expect_vote_to_count(const Cluster& cluster) {
  kill_validator(cluster, 0);
  cluster.wait_for_progress(3, 20);
  rejoin(cluster, 0, cluster.get_height(3));
}

void expect_no_lost_order(const json::object& report) {
  EXPECT_EQ(report.at("unresolved"), 0);
  EXPECT_GT(report.at("finalized").as_int64(), 0);
}

TEST(RecoveryTest, OldDiskFromSeveralEpochsAgo) {
  const Cluster cluster({"--epoch-blocks", "50", "--snapshot-blocks", "50"});
  const auto load = cluster.start_load({"--rate", "500", "--duration", "16"});
  cluster.wait_for_progress(3, 20);
  kill_validator(cluster, 3);
  fs::copy(get_data_directory(cluster, 3), cluster.get_path("backup"), fs::copy_options::recursive);
  rejoin(cluster, 3, cluster.get_height(0));
  cluster.wait_for_progress(3, 60);

  kill_validator(cluster, 3);
  fs::remove_all(get_data_directory(cluster, 3));
  fs::rename(cluster.get_path("backup"), get_data_directory(cluster, 3));
  cluster.wait_for_progress(0, 160);
  rejoin(cluster, 3, cluster.get_height(0));
  expect_vote_to_count(cluster);
  expect_same_history(cluster, 3, 1);
  expect_no_lost_order(cluster.finish_load(*load));
}

TEST(RecoveryTest, ReplacingEachDiskOnceTheLastIsHealthyLosesNoHistory) {
  const Cluster cluster({"--epoch-blocks", "50", "--snapshot-blocks", "50"});
  cluster.wait_for_progress(0, 120);
  const auto request_status_code = [&](size_t index, const std::string& path) {
    const auto response = net::HttpClient(cluster.get_url(index), {.timeout = 30s}).get(path);
    return response ? response->status : 0;
  };
  for (size_t index = 0; index < 4; ++index) {
    kill_validator(cluster, index);
    fs::remove_all(get_data_directory(cluster, index));
    cluster.run_command("start", {"--validator", std::to_string(index)});
    ASSERT_TRUE(wait_until(default_timeout, [&] { return request_status_code(index, "/v1/health") == 200; }));
    EXPECT_EQ(request_status_code(index, "/v1/blocks/1/outputs"), 200);
    const json::object status = fetch_json(cluster.get_url(index), "/v1/status").value();
    EXPECT_EQ(status.at("is_backfilling"), false);
    EXPECT_EQ(status.at("history_start_height"), 1);
    EXPECT_EQ(status.at("update_start_height"), 1);
    EXPECT_EQ(status.at("missing_history_blocks"), 0);
  }
}

TEST(RecoveryTest, EveryFileDamaged) {
  const Cluster cluster({"--snapshot-blocks", "50"});
  const auto load = cluster.start_load({"--rate", "500", "--duration", "10"});
  cluster.wait_for_progress(3, 100);
  kill_validator(cluster, 3);
  crypto::SeededRandom random(1);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(get_data_directory(cluster, 3))) {
    if (!entry.is_regular_file() || entry.file_size() == 0) continue;
    const uint64_t offset = random.generate_u64() % entry.file_size();
    if (random.generate_u64() % 4 == 0) {
      fs::resize_file(entry.path(), offset);
    } else {
      storage::flip_bit(storage::get_posix_file_system(), entry.path(), offset);
    }
  }
  rejoin(cluster, 3, cluster.get_height(0));
  expect_vote_to_count(cluster);
  expect_same_history(cluster, 3, 1);
  expect_no_lost_order(cluster.finish_load(*load));
}

TEST(RecoveryTest, EitherSideKilledDuringASnapshotDownload) {
  // At this rate a peer pauses for many seconds after each reply, so the download stays in progress.
  const std::string slow_setting = "max_served_bytes_per_second = 1000";
  const Cluster cluster({"--snapshot-blocks", "50"});
  const auto set_serving_rate = [&](size_t index, bool is_slow) {
    kill_validator(cluster, index);
    const std::string config = require_value(launch::read_text_file(cluster.get_config_path(index)));
    std::ofstream(cluster.get_config_path(index))
        << (is_slow ? slow_setting + "\n" + config : config.substr(slow_setting.size()));
  };
  cluster.wait_for_progress(0, 100);
  for (size_t index = 0; index < 3; ++index) set_serving_rate(index, true);
  cluster.run_command("start");
  for (size_t index = 0; index < 4; ++index) cluster.wait_for_progress(index);

  kill_validator(cluster, 3);
  fs::remove_all(get_data_directory(cluster, 3));
  int64_t start_height = 0;
  for (size_t attempt = 0; attempt < 2; ++attempt) {
    const size_t log_offset = read_log(cluster, 3).size();
    start_height = cluster.get_height(0);
    cluster.run_command("start");
    wait_for_log_line(cluster, 3, "downloading the snapshot", log_offset);
    if (attempt == 0) kill_validator(cluster, 3);
  }
  const int64_t height = cluster.get_height(0);
  for (size_t index = 0; index < 3; ++index) set_serving_rate(index, false);
  cluster.run_command("start");
  // The kills have halted the chain. In a halt, a validator may vote once it has seen a block from after its start.
  wait_for_catch_up(cluster, 3, height, {.head_height = start_height + 1});
  expect_vote_to_count(cluster);
  expect_same_history(cluster, 3, 1);
}

TEST(RecoveryTest, FailedWriteStopsTheValidatorWithAMessageAndLosesNothing) {
  const Cluster cluster;
  const auto load = cluster.start_load({"--rate", "1000", "--duration", "8"});
  cluster.wait_for_progress(3, 40);
  // The batch log is past this size, and the process's own log is not.
  const rlimit limit{256 << 10, 256 << 10};
  ASSERT_EQ(prlimit(cluster.get_validator(3).at("pid").to_number<pid_t>(), RLIMIT_FSIZE, &limit, nullptr), 0);
  wait_for_log_line(cluster, 3, "File too large");
  EXPECT_TRUE(wait_until(default_timeout, [&] { return !fetch_json(cluster.get_url(3), "/v1/status"); }));
  const std::string log = read_log(cluster, 3);
  EXPECT_NE(log.find("/data/", log.rfind("stopping")), std::string::npos) << log;

  cluster.run_command("down", {"--validator", "3"});
  rejoin(cluster, 3, cluster.get_height(0));
  expect_vote_to_count(cluster);
  expect_same_history(cluster, 3, 1);
  expect_no_lost_order(cluster.finish_load(*load));
}

TEST(RecoveryTest, RollingRestartUnderLoadLosesNoOrder) {
  const Cluster cluster({"--validators", "7", "--epoch-blocks", "100"});
  const auto load = cluster.start_load({"--rate", "500", "--duration", "12"});
  for (size_t index = 0; index < 7; ++index) {
    cluster.run_command("down", {"--validator", std::to_string(index)});
    rejoin(cluster, index, cluster.get_height((index + 1) % 7));
  }
  expect_no_lost_order(cluster.finish_load(*load));
}

}  // namespace
}  // namespace tuvalo::harness
