// Cascade load under seeded random faults, across many epochs, followed by the audit. docs/audit.md lists the
// environment variables that make the run longer or larger.
#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <random>

#include "api/api_client.hpp"
#include "harness/cluster.hpp"

namespace tuvalo::harness {
namespace {

constexpr size_t shard_count = 2;

std::string read_setting(const std::string& name, const std::string& default_value) {
  const char* value = std::getenv(("TUVALO_FAULT_" + name).c_str());
  return value != nullptr ? value : default_value;
}

bool is_process_alive(pid_t pid) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), status);
  return !status.empty() && status.find(") Z ") == std::string::npos;
}

enum class Fault : uint8_t { kill, pause, kill_all, old_disk, empty_disk };

class FaultInjector {
 public:
  FaultInjector(const Cluster& cluster, uint64_t seed)
      : cluster_(cluster), nodes_(cluster.get_devnet().nodes), random_(seed) {}

  // One to three overlapping faults, then their end. The next round does not wait for the recovery.
  void run_round() {
    pids_.clear();
    for (const devnet::Node& node : nodes_) pids_.push_back(cluster_.get_node(node).at("pid").to_number<pid_t>());
    killed_.assign(nodes_.size(), false);
    for (size_t count = 1 + draw_below(3); count > 0; --count) {
      static constexpr std::array faults{Fault::kill,       Fault::kill,      Fault::kill,     Fault::pause,
                                         Fault::pause,      Fault::kill_all,  Fault::old_disk, Fault::old_disk,
                                         Fault::empty_disk, Fault::empty_disk};
      const Fault fault = faults[draw_below(faults.size())];
      inject_fault(fault, draw_below(nodes_.size()));
      sleep_up_to(1000ms);
    }
    sleep_up_to(2500ms);
    end_faults();
    sleep_up_to(3000ms);
  }

  // Every node must catch up, and every validator must vote again, with no operator.
  void expect_recovery() const {
    for (const devnet::Node& node : nodes_) {
      if (node.role == devnet::Role::verifier) continue;
      EXPECT_TRUE(wait_for_recovery(node)) << node.get_name();
    }
  }

 private:
  size_t draw_below(size_t limit) { return random_() % limit; }
  void sleep_up_to(std::chrono::milliseconds limit) { std::this_thread::sleep_for(1ms * draw_below(limit.count())); }

  static void print_step(std::string_view action, std::string_view target) {
    std::cout << fmt::format("{} {} {}\n", std::chrono::system_clock::now().time_since_epoch() / 1ms, action, target)
              << std::flush;
  }

  // The node is live, votes if it is a validator, and holds every height.
  static bool has_recovered(const devnet::Node& node) {
    const std::optional<json::object> health = fetch_json(node.http_url, "/v1/health");
    if (!health) return false;
    api::ApiClient client(node.http_url);
    for (uint64_t height = 1; height <= health->at("finalized_height").to_number<uint64_t>();) {
      const auto results = client.get_results(protocol::Height(height), api::max_range_count, /*has_outputs=*/false);
      if (!results || results->empty()) return false;
      height += results->size();
    }
    return true;
  }
  static bool wait_for_recovery(const devnet::Node& node) {
    return wait_until(default_timeout, [&] { return has_recovered(node); });
  }

  void kill_node(size_t index) {
    if (killed_[index]) return;
    EXPECT_TRUE(is_process_alive(pids_[index])) << nodes_[index].get_name() << " exited by itself";
    print_step("kill", nodes_[index].get_name());
    kill(pids_[index], SIGKILL);
    killed_[index] = true;
    ASSERT_TRUE(wait_until(default_timeout, [&] { return !is_process_alive(pids_[index]); }));
  }

  // A validator that lost its disk counts toward the faulty third until it has recovered, so there is one at a time.
  bool can_lose_disk(size_t index) {
    if (nodes_[index].role != devnet::Role::validator) return nodes_[index].role == devnet::Role::observer;
    if (recovering_index_ && *recovering_index_ != index) return false;
    recovering_index_ = index;
    return true;
  }

  // The first call for a node only copies its directory. Each later one swaps the directory with that copy.
  void restore_old_disk(const Path& directory, const std::string& name) {
    const Path copy = cluster_.get_path("old-" + name);
    const Path next_copy = cluster_.get_path("next-old-" + name);
    if (!std::filesystem::exists(directory)) return;
    std::filesystem::rename(directory, next_copy);
    std::filesystem::copy(std::filesystem::exists(copy) ? copy : next_copy, directory,
                          std::filesystem::copy_options::recursive);
    std::filesystem::remove_all(copy);
    std::filesystem::rename(next_copy, copy);
  }

  void inject_fault(Fault fault, size_t index) {
    const devnet::Node& node = nodes_[index];
    if (fault == Fault::pause) {
      print_step("pause", node.get_name());
      if (!killed_[index]) kill(pids_[index], SIGSTOP);
      return;
    }
    for (size_t other = 0; other < nodes_.size(); ++other) {
      if (other == index || fault == Fault::kill_all) kill_node(other);
    }
    if (fault == Fault::kill || fault == Fault::kill_all || !can_lose_disk(index)) return;
    const Path directory(std::string(cluster_.get_node(node).at("data_dir").as_string()));
    print_step(fault == Fault::old_disk ? "old disk" : "empty disk", node.get_name());
    if (fault == Fault::old_disk) return restore_old_disk(directory, node.get_name());
    std::filesystem::remove_all(directory);
  }

  void end_faults() {
    print_step("resume and start", "all");
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (killed_[index]) continue;
      EXPECT_TRUE(is_process_alive(pids_[index])) << nodes_[index].get_name() << " exited by itself";
      kill(pids_[index], SIGCONT);
    }
    if (recovering_index_ && !killed_[*recovering_index_] && has_recovered(nodes_[*recovering_index_]))
      recovering_index_.reset();
    cluster_.run_command("start");
  }

  const Cluster& cluster_;
  std::vector<devnet::Node> nodes_;
  std::mt19937_64 random_;
  std::vector<pid_t> pids_;
  std::vector<bool> killed_;
  std::optional<size_t> recovering_index_;
};

// Traders move away from a validator whose lane has stopped, so the audit alone would not show it.
void expect_every_lane_to_advance(const Cluster& cluster) {
  api::ApiClient client(cluster.get_url(0));
  const auto read_sequence = [&](protocol::ValidatorIndex lane) -> uint64_t {
    const auto results = require_value(client.get_results(protocol::Height(cluster.get_height(0)), 1));
    return results.empty() ? 0 : protocol::get_lane_tip(results[0].block->payload.lane_tips, lane).sequence;
  };
  for (size_t lane = 0; lane < cluster.get_devnet().genesis.validators.size(); ++lane) {
    uint64_t first_sequence = 0;
    const auto has_advanced = [&] {
      if (first_sequence == 0) first_sequence = read_sequence(lane);
      return first_sequence > 0 && read_sequence(lane) > first_sequence;
    };
    EXPECT_TRUE(wait_until(default_timeout, has_advanced)) << "lane " << lane;
  }
}

TEST(FaultTest, RandomFaultsUnderCascadeLoadBreakNoPromise) {
  const std::string seed = read_setting("SEED", "1");
  const std::string seconds = read_setting("SECONDS", "60");
  const Cluster cluster({"--stakes", read_setting("STAKES", "3,3,2,2,1"), "--verifiers", "1", "--traders", "1000",
                         "--markets", "8", "--epoch-blocks", "80", "--snapshot-blocks", "50", "--set",
                         "max_body_bytes=33554432", "--set", "observer:max_body_bytes=33554432"});
  const std::string start_time_ms = std::to_string((std::chrono::system_clock::now() + 15s).time_since_epoch() / 1ms);
  Arguments audit{"tuvalo", "check", "--strict", "--devnet", cluster.get_devnet().directory};
  auto recorder = std::make_unique<Process>(Arguments{
      "tuvalo", "record-reads", "--devnet", cluster.get_devnet().directory, "--output", cluster.get_path("reads")});
  // All nodes share one clock. A node says `live` for 1.5 s, and may date a block up to 0.5 s late.
  audit = join_arguments(audit, {"--reads", cluster.get_path("reads"), "--clock-tolerance-ms", "2500"});
  std::vector<std::unique_ptr<Process>> loads;
  for (size_t shard = 0; shard < shard_count; ++shard) {
    const Path history = cluster.get_path(fmt::format("{}.history", shard));
    audit = join_arguments(audit, {"--history", history});
    Arguments load{"tuvalo", "load", "--devnet", cluster.get_devnet().directory, "--history", history};
    load =
        join_arguments(load, {"--profile=cascade", "--seed=" + seed, "--rate=" + read_setting("RATE", "2000"),
                              "--duration=" + seconds, "--cancel-all-rate=5", "--dead-man-rate=2", "--deposit-rate=2",
                              "--withdrawal-rate=5", "--extended-order-percent=10", "--drain-timeout=120",
                              "--signing-threads=2", fmt::format("--shard-count={}", shard_count),
                              fmt::format("--shard-index={}", shard), "--start-time-ms=" + start_time_ms});
    loads.push_back(std::make_unique<Process>(load));
  }
  for (const auto& load : loads) load->wait_for_output("started\n");

  FaultInjector injector(cluster, std::stoull(seed));
  const auto end_time = std::chrono::steady_clock::now() + 1s * std::stoi(seconds);
  while (std::chrono::steady_clock::now() < end_time) injector.run_round();
  injector.expect_recovery();
  expect_every_lane_to_advance(cluster);
  for (const auto& load : loads) {
    const ProcessResult result = load->wait_for_exit();
    ASSERT_EQ(result.exit_code, 0) << result.errors;
  }

  EXPECT_TRUE(recorder->is_running());
  recorder.reset();
  const ProcessResult result = Process(audit).wait_for_exit();
  std::cout << result.output;
  EXPECT_EQ(result.exit_code, 0) << result.errors;
  EXPECT_NE(result.output.find(" orders_unresolved=0 "), std::string::npos);
  EXPECT_NE(result.output.find(" reads_live="), std::string::npos);
  EXPECT_EQ(result.output.find(" taker_fills=0 "), std::string::npos);
}

}  // namespace
}  // namespace tuvalo::harness
