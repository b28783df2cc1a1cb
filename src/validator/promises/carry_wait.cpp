#include "promises/carry_wait.hpp"

#include <algorithm>

namespace tuvalo::promises {

// A leader carries at about this multiple of LaneOptions::max_direct_bytes_per_second
// (journal/decisions/flow-control.md).
constexpr double carry_rate_factor = 2;
constexpr double busy_carry_rate_factor = 0.25;
// Of that rate. So few orders are not worth a lost round, even on a busy link.
constexpr double small_carry_seconds = 0.02;
// A burst shows on this lane within the first. Without them, a trader who skips its ingress could fail every round.
constexpr Duration max_carry_wait = 40ms;
constexpr Duration max_busy_carry_wait = 600ms;
// No block waits for the orders of a round that has passed.
constexpr double void_wait_factor = 4;

Duration compute_carry_wait(size_t order_count, const CarryConditions& conditions) {
  const double direct_seconds = static_cast<double>(order_count) / conditions.direct_order_rate;
  const bool is_busy = conditions.is_network_busy && direct_seconds > small_carry_seconds;
  const double seconds = direct_seconds / (is_busy ? busy_carry_rate_factor : carry_rate_factor) *
                         (conditions.has_round_passed ? void_wait_factor : 1);
  return std::min(std::chrono::round<Duration>(seconds * 1s), is_busy ? max_busy_carry_wait : max_carry_wait);
}

}  // namespace tuvalo::promises
