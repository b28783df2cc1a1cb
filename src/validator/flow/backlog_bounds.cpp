#include "flow/backlog_bounds.hpp"

#include <algorithm>

namespace tuvalo::flow {
namespace {

// The part of each bound that a Priority may fill.
constexpr std::array<double, priority_count> fill_ratios{0.7, 0.8, 0.9, 1};
// Larger blocks time out on hosts that are short of processor time. 70% of the first term holds a microburst of 60,000.
constexpr double max_unfinalized_burst_count = 110'000;
constexpr double max_unfinalized_seconds = 0.25;
// Both of Backlog::verifications_per_second. The second is what all lanes together may take in a partition, since it is
// verified before the next result (journal/decisions/partitions.md).
constexpr double max_unverified_seconds = 0.6;
constexpr double max_halted_backlog_seconds = 0.4;
// Longer than the gap that a failed leader causes.
constexpr Duration halt_age = 250ms;
// A validator stops voting at 30.
constexpr double max_unexecuted_block_count = 28;

}  // namespace

std::pair<int64_t, Stage> BacklogBounds::compute_free_count(const LaneProgress& lane, const Backlog& backlog,
                                                            Priority priority) const {
  const double fill_ratio = fill_ratios.at(static_cast<size_t>(priority));
  const auto scale_bound = [fill_ratio](double bound) { return static_cast<int64_t>(fill_ratio * bound); };
  const auto count_shared_room = [&](Stage stage, double bound, int64_t order_count) {
    const int64_t free_count = scale_bound(bound) - order_count;
    if (priority < Priority::fair_order) return free_count;
    // A lane keeps half of an equal part, whoever has filled the backlog.
    const int64_t own_count =
        lane.admitted_count - std::max(lane.get_completed_count(stage), admitted_count_when_full_);
    return std::max(free_count, scale_bound(bound) / static_cast<int64_t>(2 * backlog.lane_count) - own_count);
  };
  const double unfinalized_bound =
      max_unfinalized_burst_count + max_unfinalized_seconds * std::max(finalized_orders_.get_rate(), 0.0);
  const int64_t consensus_room =
      count_shared_room(Stage::consensus, unfinalized_bound, backlog.unfinalized_order_count);
  int64_t verification_room = count_shared_room(
      Stage::verification, backlog.verifications_per_second * max_unverified_seconds, backlog.unverified_order_count);
  if (backlog.finalized_block_age >= halt_age && backlog.suspected_lane_count > 0) {
    const int64_t part = scale_bound(backlog.verifications_per_second * max_halted_backlog_seconds) /
                         static_cast<int64_t>(backlog.suspected_lane_count + 1);
    verification_room = std::min(verification_room, part - (lane.admitted_count - admitted_count_at_halt_));
  }
  return std::min(std::pair(consensus_room, Stage::consensus), std::pair(verification_room, Stage::verification));
}

BacklogRoom BacklogBounds::update_limits(Duration elapsed, const LaneProgress& lane, const Backlog& backlog) {
  if (backlog.finalized_block_age < halt_age) admitted_count_at_halt_ = lane.admitted_count;
  BacklogRoom room;
  if (const auto [free_count, stage] = compute_free_count(lane, backlog, Priority::excess_order); free_count > 0) {
    admitted_count_when_full_ = lane.admitted_count;
  } else {
    room.full_stage = stage;
  }
  for (size_t index = 0; index < priority_count; ++index) {
    const double fill_ratio = fill_ratios.at(index);
    const int64_t lane_room = backlog.free_order_count - backlog.lane_order_capacity +
                              std::llround(fill_ratio * static_cast<double>(backlog.lane_order_capacity));
    const bool can_execute =
        backlog.unexecuted_block_count < static_cast<int64_t>(fill_ratio * max_unexecuted_block_count);
    const int64_t shared_count = compute_free_count(lane, backlog, static_cast<Priority>(index)).first;
    room.limits.at(index) = lane.admitted_count + std::min(shared_count, can_execute ? lane_room : 0);
  }
  finalized_orders_.update(elapsed, lane.received_count - backlog.unfinalized_order_count);
  return room;
}

}  // namespace tuvalo::flow
