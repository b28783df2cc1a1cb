#include "flow/controller.hpp"

#include <algorithm>
#include <span>

namespace tuvalo::flow {
namespace {

// Votes share the network's queue, so it must be short. The later stages only delay results, and their backlog after a
// failed round or a liquidation cascade must not count as overload.
constexpr StageOptions network_options{.target_queue_delay = 24ms, .overload_delay_rise = 80ms};
constexpr StageOptions consensus_options{.target_queue_delay = 100ms, .overload_delay_rise = 200ms};
constexpr StageOptions verification_options{.target_queue_delay = 150ms, .overload_delay_rise = 250ms};
constexpr StageOptions execution_options{.target_queue_delay = 150ms, .overload_delay_rise = 250ms};

// The part of each backlog's bound that a Priority may fill.
constexpr std::array<double, priority_count> fill_ratios{0.7, 0.8, 0.9, 1};
constexpr double max_verification_backlog_seconds = 0.6;
// What all lanes together may take in a partition, since it is verified before the next result (journal/partitions.md).
constexpr double max_halted_backlog_seconds = 0.4;
// A validator stops voting at 30.
constexpr double max_unexecuted_block_count = 28;
// Longer than the gap that a failed leader causes.
constexpr Duration halt_age = 250ms;
constexpr Duration max_batch_interval = 16ms;

}  // namespace

void LaneProgress::complete_orders(Stage stage, uint64_t end_count) {
  for (int64_t& count : std::span(completed_counts).first(static_cast<size_t>(stage) + 1))
    count = std::max(count, static_cast<int64_t>(end_count));
}

Controller::Controller()
    : queues_{StageQueue(network_options), StageQueue(consensus_options), StageQueue(verification_options),
              StageQueue(execution_options)} {}

std::array<int64_t, stage_count> Controller::compute_free_counts(const LaneProgress& lane, const Backlog& backlog,
                                                                 size_t priority) const {
  const auto scale = [ratio = fill_ratios.at(priority)](double bound) { return static_cast<int64_t>(ratio * bound); };
  const int64_t lane_free_count =
      backlog.free_order_count - backlog.lane_order_capacity + scale(static_cast<double>(backlog.lane_order_capacity));

  const int64_t verification_bound = scale(backlog.verifications_per_second * max_verification_backlog_seconds);
  int64_t verification_free_count = verification_bound - backlog.unverified_order_count;
  if (priority >= static_cast<size_t>(Priority::fair_order)) {
    // A lane keeps half of an equal part, however much a faulty validator puts in its own.
    const int64_t own_count = lane.admitted_count - lane.get_completed_count(Stage::verification);
    verification_free_count = std::max(verification_free_count,
                                       verification_bound / static_cast<int64_t>(2 * backlog.lane_count) - own_count);
  }
  if (backlog.finalized_block_age >= halt_age && backlog.suspected_lane_count > 0) {
    const int64_t part = scale(backlog.verifications_per_second * max_halted_backlog_seconds) /
                         static_cast<int64_t>(backlog.suspected_lane_count + 1);
    verification_free_count = std::min(verification_free_count, part - (lane.admitted_count - admitted_count_at_halt_));
  }
  const bool can_execute = backlog.unexecuted_block_count < scale(max_unexecuted_block_count);
  return {backlog.lane_order_capacity, lane_free_count, verification_free_count,
          can_execute ? backlog.lane_order_capacity : 0};
}

// Next to a queue, a longer interval delays little and saves the batches' fixed costs. It also keeps a halt from using
// up the lane's batch count.
Duration Controller::compute_batch_interval(Instant now) const {
  const auto get_age = [&](Stage stage) { return queues_.at(static_cast<size_t>(stage)).get_oldest_age(now); };
  return std::min(std::max(get_age(Stage::network) / 4, get_age(Stage::verification) / 64), max_batch_interval);
}

Grant Controller::compute_grant(Instant now, const LaneProgress& lane, const Backlog& backlog) {
  if (backlog.finalized_block_age < halt_age) admitted_count_at_halt_ = lane.admitted_count;
  Grant grant{.promise_limit = backlog.free_order_count, .lane_count = backlog.lane_count};
  for (size_t priority = 0; priority < priority_count; ++priority) {
    const std::array free_counts = compute_free_counts(lane, backlog, priority);
    const auto* const least = std::ranges::min_element(free_counts);
    grant.admission_limits.at(priority) = lane.admitted_count + *least;
    if (*least <= 0) queues_.at(least - free_counts.begin()).apply_pressure(now);
  }

  // A stage's delay includes that of the stages before it, so the first under pressure is the cause. A
  // validator without peers has no network stage.
  auto& [excess_order_limit, excess_cancel_limit, fair_order_limit, fair_cancel_limit] = grant.admission_limits;
  for (size_t stage = backlog.lane_count > 1 ? 0 : 1; stage < stage_count; ++stage) {
    const auto credit = queues_.at(stage).update(now, lane.admitted_count, lane.completed_counts.at(stage));
    if (!credit) continue;
    excess_order_limit = std::min(excess_order_limit, credit->admission_limit);
    excess_cancel_limit = std::min(excess_cancel_limit, credit->admission_limit + credit->cancel_reserve);
    grant.bottleneck = grant.bottleneck.value_or(static_cast<Stage>(stage));
  }
  grant.min_batch_interval = grant.bottleneck ? max_batch_interval : compute_batch_interval(now);
  return grant;
}

}  // namespace tuvalo::flow
