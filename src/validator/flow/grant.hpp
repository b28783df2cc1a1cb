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

// The rate limit of a lane under pressure. The further an account is below its fair share, the more reserves it may
// overdraw, and a cancel may overdraw one more.
struct Pace {
  int64_t admission_limit = 0;
  int64_t reserve_count = 0;
  // While clients are leaving the direct path, it does not apply to their orders, which a leader may have promised.
  bool is_new = false;
};

// Each grant replaces the previous one.
struct Grant {
  // By Priority: an action is admitted while the lane has admitted fewer orders than this since the process started.
  std::array<int64_t, priority_count> admission_limits{};
  std::optional<Pace> pace;
  // How many promised orders may be missing from the lanes at once, since this validator could carry them all.
  int64_t promise_limit = 0;
  // Set while the validator is under pressure.
  std::optional<Stage> bottleneck;
  Duration min_batch_interval{};
  bool is_network_busy = false;
  size_t lane_count = 1;
  // In all lanes, and not yet final or verified. No result has said which accounts sent them.
  int64_t pending_order_count = 0;
};

}  // namespace tuvalo::flow
