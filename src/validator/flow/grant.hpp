// The credit that the controller, on the core loop, hands to the ledger, on the ingress loop.
#pragma once

#include <array>
#include <optional>

#include "protocol/trading.hpp"
#include "util/time.hpp"

namespace tuvalo::flow {

// What an admitted order passes, in this order: delivery to a leader, a synced and final block, a verdict, execution.
TUVALO_NAMED_ENUM(Stage, network, consensus, verification, execution)
inline constexpr size_t stage_count = 4;

// The lowest is refused first. An action is `excess` if its account has used more than its fair share.
enum class Priority : uint8_t { excess_order, excess_cancel, fair_order, fair_cancel };
inline constexpr size_t priority_count = 4;

// By Priority: an action is admitted while the lane has admitted fewer orders than this since the process started.
using AdmissionLimits = std::array<int64_t, priority_count>;

// Bounds Grant::min_batch_interval.
inline constexpr Duration max_batch_interval = 8ms;

// Each grant replaces the previous one.
struct Grant {
  AdmissionLimits admission_limits{};
  // How many promised orders may be missing from the lanes at once, since this validator could carry them all.
  int64_t promise_limit = 0;
  // Set while the validator is under pressure.
  std::optional<Stage> bottleneck;
  Duration min_batch_interval{};
  bool is_network_busy = false;
  size_t lane_count = 1;
  // What all lanes together have recently been shown to carry.
  double proven_orders_per_second = 0;
};

}  // namespace tuvalo::flow
