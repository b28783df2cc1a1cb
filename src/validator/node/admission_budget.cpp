#include "node/admission_budget.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::node {
namespace {

// The backlog, in seconds of verification, at which orders and then cancels are refused. The first absorbs a
// microburst; the second lets the chain recover from overload within a second.
constexpr double order_limit_seconds = 0.3;
constexpr double cancel_limit_seconds = 0.4;
// Settling a cascade of 11,000 liquidations puts execution over 12 blocks behind for a moment.
constexpr uint64_t order_limit_block_count = 22;
constexpr uint64_t cancel_limit_block_count = 25;
constexpr int64_t lane_reserve_count = protocol::max_lane_bytes / sizeof(crypto::SealedEntry) / 8;
// Every batch costs all validators packets and signatures. While checks wait for the same cores, fewer and larger
// batches leave them more time (journal/overload.md).
constexpr Duration check_delay_per_batch_interval = 8ms;

// The default interval grows with the lane count, and its multiple must stay far below the SDK's confirmation timeout.
double get_max_batch_interval_factor(size_t lane_count) {
  return std::clamp(256 / static_cast<double>(lane_count), 4.0, 12.0);
}

int64_t compute_headroom(const Backlog& backlog, double limit_seconds, uint64_t limit_block_count) {
  if (backlog.unexecuted_block_count >= limit_block_count) return 0;
  const auto limit = static_cast<int64_t>(backlog.capacity_per_second * limit_seconds);
  // A quiet lane keeps half of an equal share, however much the others send.
  const auto own_share = static_cast<int64_t>(limit / (2 * backlog.lane_count));
  // All lanes' orders must be verified before the first block after a partition executes (journal/partitions.md).
  const auto halted_share = static_cast<int64_t>(limit / (backlog.hidden_lane_count + 1));
  int64_t headroom = std::max(limit - static_cast<int64_t>(backlog.undecided_order_count),
                              own_share - static_cast<int64_t>(backlog.own_pending_order_count));
  if (backlog.hidden_lane_count > 0) {
    headroom = std::min(headroom, halted_share - static_cast<int64_t>(backlog.own_halted_order_count));
  }
  return std::clamp<int64_t>(headroom, 0, static_cast<int64_t>(backlog.free_lane_order_count));
}

}  // namespace

ingress::Budget compute_budget(const Backlog& backlog, ingress::BatchToken counted_through) {
  const int64_t total_count = compute_headroom(backlog, cancel_limit_seconds, cancel_limit_block_count);
  // The last eighth of the lane's own room is for cancels too.
  const int64_t order_count = std::min(compute_headroom(backlog, order_limit_seconds, order_limit_block_count),
                                       static_cast<int64_t>(backlog.free_lane_order_count) - lane_reserve_count);
  const double factor = std::chrono::duration<double>(backlog.local_check_delay) / check_delay_per_batch_interval;
  return {.counted_through = counted_through,
          .order_count = order_count,
          .reserve_count = total_count - order_count,
          .batch_interval_factor = std::clamp(factor, 1.0, get_max_batch_interval_factor(backlog.lane_count))};
}

}  // namespace tuvalo::node
