// A summary of every validator's /v1/status, for monitoring. Each line is one node's word: nothing here is verified.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/trading.hpp"
#include "util/result.hpp"
#include "util/time.hpp"

namespace tuvalo::operator_tools {

struct NodeStatus {
  std::string state;
  uint64_t finalized_height = 0;
  uint64_t age_ms = 0;
  uint64_t epoch = 0;
  bool is_voting = false;
  // A node that does not report one of the following gets its default, as release 0.3.0 does for all.
  std::string release = "-";
  uint64_t protocol_version = 1;  // of `epoch`
  uint64_t supported_protocol_version = 1;
  uint64_t first_height = 1;
  uint64_t history_start_height = 0;  // zero if unknown
  uint64_t missing_history_blocks = 0;
  bool is_backfilling = false;
  int64_t clock_offset_ms = 0;
  bool is_clock_synchronized = true;
  bool is_quorum_reachable = true;
  bool is_deposit_queue_lost = false;
  std::optional<uint64_t> validator_index{};  // empty for a node outside the validator set

  // What is wrong besides `state` and `is_voting`.
  std::vector<std::string> list_problems() const;
};

struct ValidatorProbe {
  uint64_t index = 0;
  std::string name;
  uint64_t stake = 0;
  std::string http_address;
  Result<NodeStatus> status;
  bool is_jailed = false;
  // Jailed and absent for so long that it no longer degrades the chain. Only its own operator key could remove it.
  bool is_abandoned = false;

  std::vector<std::string> list_problems() const;
  bool is_voting() const { return status && status->is_voting; }
  bool is_healthy() const { return is_voting() && status->state == "live" && list_problems().empty(); }
};

// `halted`: no node that answered has a recent block. `degraded`: one has, but some validator is not healthy.
TUVALO_NAMED_ENUM(ClusterHealth, healthy, degraded, halted)

struct ClusterStatus {
  std::string chain_name;
  std::string chain_id;
  NodeStatus entry_status;  // of the node that named the validators
  std::vector<ValidatorProbe> validators;

  // A newcomer cannot fetch what its peers have archived and pruned, so those heights do not count as missing.
  void discount_pruned_history();
  ClusterHealth get_health() const;
  // The status with the highest finalized height.
  const NodeStatus& get_newest_status() const;
};

// Reads the validator set from the validator or observer at `url`, then asks all validators, jailed ones included.
[[nodiscard]] Result<ClusterStatus> fetch_cluster_status(const std::string& url, Duration timeout);

std::string format_status_table(const ClusterStatus& cluster);
std::string format_status_json(const ClusterStatus& cluster);

}  // namespace tuvalo::operator_tools
