// Production validators on simulated hosts, and the faults that a host can have.
#pragma once

#include <deque>

#include "sim/checker.hpp"
#include "sim/process.hpp"
#include "sim/promise_auditor.hpp"
#include "storage/memory_file_system.hpp"

namespace tuvalo::sim {

inline constexpr uint16_t peer_port = 1;
inline constexpr uint16_t sync_port = 2;
inline constexpr uint16_t client_port = 3;
// One lot is worth 100 USD at this price.
inline constexpr protocol::Price oracle_price{1'000'000};
// No run fills a batch log of this size.
inline constexpr uint64_t unpruned_body_bytes = 64 << 20;

crypto::SigningKey make_consensus_key(protocol::ValidatorIndex validator);
// Every validator holds this key too, so that its operator can rotate to it at any time.
crypto::SigningKey make_next_consensus_key(protocol::ValidatorIndex validator);
crypto::SigningKey make_operator_key(protocol::ValidatorIndex validator);
protocol::ValidatorDescriptor make_descriptor(protocol::ValidatorIndex validator);

struct ClusterOptions {
  uint64_t seed = 0;
  std::vector<uint64_t> stakes_usd{10'000, 10'000, 10'000, 10'000};
  uint64_t epoch_blocks = protocol::min_epoch_blocks;
  uint64_t snapshot_blocks = 30;
  uint64_t jail_after_blocks = 12'000;
  Duration max_network_delay = 1500us;
  bool has_network_threads = true;
  size_t max_pool_bytes = lanes::LaneOptions().max_pool_bytes;
  uint64_t max_direct_bytes_per_second = lanes::LaneOptions().max_direct_bytes_per_second;
  uint64_t max_guard_push_orders_per_second = lanes::LaneOptions().max_guard_push_orders_per_second;
  uint64_t max_body_bytes = 1 << 20;
  protocol::ProtocolVersion protocol_version = protocol::latest_protocol_version;
};

struct Host {
  HostId id = 0;
  protocol::ValidatorIndex validator_index = 0;
  MachineConditions conditions;
  std::unique_ptr<storage::MemoryFileSystem> disk;
  bool has_failing_disk = false;  // a fatal error is expected
  Process* process = nullptr;
  std::unique_ptr<node::Validator> validator;  // null while stopped
};

class Cluster {
 public:
  // Has a host for each genesis validator, with its validator index as its id. None is started.
  explicit Cluster(const ClusterOptions& options);
  ~Cluster();

  // A second host for a genesis validator is its twin.
  Host& add_host(protocol::ValidatorIndex validator);
  Process& create_process(HostId host, const MachineConditions& conditions);

  // Each does nothing to a host that is already in that state.
  void start(Host& host);
  void kill(Host& host);
  // Also tears the writes that are not synced, and leaves peers waiting for a reset.
  void cut_power(Host& host);
  // Within the next few syncs one fails, and the host loses power with that write unfinished.
  void tear_next_write(Host& host);
  void replace_disk(Host& host, std::unique_ptr<storage::MemoryFileSystem> disk);
  void start_all();

  // Every validator attests it, now and after each restart.
  void add_deposit(protocol::DepositTarget target, const protocol::AccountId& account, uint64_t amount_usd);
  // Through a running validator, chosen at random.
  void submit_record(const protocol::Record& record, const crypto::SigningKey& key);
  bool is_member(const Host& host) const;
  // Whether every running honest member is live, votes, and has `height`.
  bool has_caught_up(protocol::Height height) const;
  // Whether the lane of every honest member has a final batch after `earlier_tips`.
  bool have_lanes_advanced(const protocol::LaneTips& earlier_tips) const;
  void log_status() const;

  Scheduler scheduler;
  const protocol::Genesis genesis;
  Fabric fabric;
  Checker checker;
  PromiseAuditor promises{*this};
  std::deque<Host> hosts;

 private:
  node::ValidatorConfig make_config(const Host& host) const;
  void on_fatal_error(Host& host, const Error& error);
  void run_periodic_checks();

  bool has_network_threads_;
  uint64_t max_body_bytes_;
  // Over every host and the whole run so far.
  int64_t min_clock_skew_ms_ = 0;
  int64_t max_clock_skew_ms_ = 0;
  lanes::LaneOptions lane_options_;
  std::vector<protocol::Deposit> deposits_;
  std::vector<std::unique_ptr<Process>> processes_;
};

}  // namespace tuvalo::sim
