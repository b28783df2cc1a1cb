#include "flow/controller.hpp"

#include <algorithm>
#include <span>

namespace tuvalo::flow {
namespace {

// Votes share the network's queue, so it must be short. The later stages only delay results, and their backlog after a
// failed round or a liquidation cascade must not count as overload.
const StageOptions network_options{
    .period = 32ms, .target_queue_delay = 10ms, .overload_delay_rise = 60ms, .gain_per_timely_period = 0.015};
constexpr StageOptions consensus_options{.period = 48ms, .target_queue_delay = 100ms, .overload_delay_rise = 200ms};
constexpr StageOptions verification_options{.period = 48ms, .target_queue_delay = 150ms, .overload_delay_rise = 250ms};
constexpr StageOptions execution_options = verification_options;

// Both of Backlog::direct_entries_per_second (journal/decisions/flow-control.md). Fewer orders than the second wait for
// a late leader, and not for the link.
constexpr double max_undelivered_seconds = 0.5;
constexpr double min_link_queue_seconds = 0.15;
// Consensus recovers from failed rounds only once the links are empty, and the first blocks after them need fetches.
constexpr Duration link_drain_age = 150ms;
constexpr size_t surge_period_count = 5;
constexpr double surge_ratio = 1.6;
// A lane may always admit this part of the mean lane's rate, since a quiet one does not cause the queues that it sees.
constexpr double quiet_lane_ratio = 0.3;
constexpr double min_orders_per_second = 50;

// The part of each backlog's bound that a Priority may fill.
constexpr std::array<double, priority_count> fill_ratios{0.7, 0.8, 0.9, 1};
constexpr double max_verification_backlog_seconds = 0.6;
// Larger blocks time out on hosts that are short of processor time. 70% of the first term holds a microburst of 60,000.
constexpr double max_unfinalized_burst_count = 110'000;
constexpr double max_unfinalized_seconds = 0.25;
// What all lanes together may take in a partition, since it is verified before the next result
// (journal/decisions/partitions.md).
constexpr double max_halted_backlog_seconds = 0.4;
// A validator stops voting at 30.
constexpr double max_unexecuted_block_count = 28;
// Longer than the gap that a failed leader causes.
constexpr Duration halt_age = 250ms;
constexpr Duration max_batch_interval = 8ms;
// On a slow link, a batch's fixed cost is that of several orders.
constexpr Duration slow_link_batch_interval = 25ms;
// How far each Priority may exceed the previous one's limit on a slow link.
constexpr int64_t slow_link_reserve_count = 4;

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
  const auto count_shared_room = [&](Stage stage, double bound, int64_t order_count) {
    const int64_t free_count = scale(bound) - order_count;
    if (priority < static_cast<size_t>(Priority::fair_order)) return free_count;
    // A lane keeps half of an equal part, whoever has filled the backlog.
    const int64_t own_count =
        lane.admitted_count - std::max(lane.get_completed_count(stage), admitted_count_when_full_);
    return std::max(free_count, scale(bound) / static_cast<int64_t>(2 * backlog.lane_count) - own_count);
  };
  const double unfinalized_bound =
      max_unfinalized_burst_count + max_unfinalized_seconds * std::max(finalized_orders_.get_rate(), 0.0);
  const int64_t lane_free_count = std::min(
      backlog.free_order_count - backlog.lane_order_capacity + scale(static_cast<double>(backlog.lane_order_capacity)),
      count_shared_room(Stage::consensus, unfinalized_bound, backlog.unfinalized_order_count));
  int64_t verification_free_count =
      count_shared_room(Stage::verification, backlog.verifications_per_second * max_verification_backlog_seconds,
                        backlog.unverified_order_count);
  if (backlog.finalized_block_age >= halt_age && backlog.suspected_lane_count > 0) {
    const int64_t part = scale(backlog.verifications_per_second * max_halted_backlog_seconds) /
                         static_cast<int64_t>(backlog.suspected_lane_count + 1);
    verification_free_count = std::min(verification_free_count, part - (lane.admitted_count - admitted_count_at_halt_));
  }
  const bool can_execute = backlog.unexecuted_block_count < scale(max_unexecuted_block_count);
  // Pacing starts too late for a lane that is offered many times its link. A fair share is never that much.
  const bool is_link_bounded = backlog.lane_count > 1 && priority < static_cast<size_t>(Priority::fair_order);
  const int64_t link_free_count =
      is_link_bounded && backlog.direct_entries_per_second
          ? scale(*backlog.direct_entries_per_second * max_undelivered_seconds) - lane.get_undelivered_count()
          : INT32_MAX;
  return {link_free_count, lane_free_count, verification_free_count, can_execute ? backlog.lane_order_capacity : 0};
}

// Next to a queue, a longer interval delays little and saves the batches' fixed costs. It also keeps a halt from using
// up the lane's batch count.
Duration Controller::compute_batch_interval(Instant now) const {
  const auto get_age = [&](Stage stage) { return queues_.at(static_cast<size_t>(stage)).get_oldest_age(now); };
  return std::min(std::max(get_age(Stage::network) / 4, get_age(Stage::verification) / 64), max_batch_interval);
}

std::array<int64_t, priority_count> Controller::apply_backlog_bounds(Instant now, const LaneProgress& lane,
                                                                     const Backlog& backlog) {
  if (backlog.finalized_block_age < halt_age) admitted_count_at_halt_ = lane.admitted_count;
  std::array<int64_t, priority_count> limits{};
  for (size_t priority = 0; priority < priority_count; ++priority) {
    const std::array free_counts = compute_free_counts(lane, backlog, priority);
    const auto* const least = std::ranges::min_element(free_counts);
    limits.at(priority) = lane.admitted_count + *least;
    if (priority == 0 && *least > 0) admitted_count_when_full_ = lane.admitted_count;
    if (*least <= 0) queues_.at(least - free_counts.begin()).apply_pressure(now);
  }
  return limits;
}

double Controller::compute_mean_lane_rate(const Backlog& backlog) const {
  return received_orders_.get_rate() / static_cast<double>(backlog.lane_count);
}

double Controller::compute_quiet_rate(const Backlog& backlog) const {
  return min_orders_per_second + quiet_lane_ratio * compute_mean_lane_rate(backlog);
}

std::optional<Pace> Controller::update_network_stage(Instant now, Duration elapsed, const LaneProgress& lane,
                                                     const Backlog& backlog) {
  if (backlog.lane_count == 1) {
    has_link_queue_ = false;
    return std::nullopt;
  }
  StageQueue& network = queues_.front();
  // Without acknowledgements, a stall and a growing queue look alike. Only the second follows a lasting rise in the
  // rate.
  if (network.find_min_arrival_rate(now, surge_period_count) >
      std::max(surge_ratio * admitted_orders_.get_rate(), compute_mean_lane_rate(backlog)))
    network.apply_pressure(now);
  const Duration finality_wait = queues_.at(static_cast<size_t>(Stage::consensus)).get_oldest_wait(now);
  if (std::max(backlog.finalized_block_age, finality_wait) >= link_drain_age) network.force_drain();
  // A lane that is too quiet to be relayed does not cause the queue on its link.
  const double entries_per_second = backlog.direct_entries_per_second.value_or(0);
  const double min_rate =
      std::max(compute_quiet_rate(backlog), entries_per_second / static_cast<double>(backlog.lane_count - 1));
  const auto pace =
      network.update(now, elapsed, lane.admitted_count, lane.get_completed_count(Stage::network), min_rate);
  has_link_queue_ |= static_cast<double>(lane.get_undelivered_count()) > min_link_queue_seconds * entries_per_second;
  has_link_queue_ &= network.is_under_pressure(now);
  return has_link_queue_ ? pace : std::nullopt;
}

Grant Controller::compute_grant(Instant now, const LaneProgress& lane, const Backlog& backlog) {
  Grant grant{.admission_limits = apply_backlog_bounds(now, lane, backlog),
              .promise_limit = backlog.free_order_count,
              .lane_count = backlog.lane_count,
              .pending_order_count = std::max(backlog.unfinalized_order_count, backlog.unverified_order_count)};
  const Duration elapsed = std::max(now - std::exchange(grant_time_, now).value_or(now), 1us);
  received_orders_.update(elapsed, lane.received_count);
  finalized_orders_.update(elapsed, lane.received_count - backlog.unfinalized_order_count);
  admitted_orders_.update(elapsed, lane.admitted_count);

  grant.pace = update_network_stage(now, elapsed, lane, backlog);
  if (has_link_queue_) grant.bottleneck = Stage::network;
  const bool is_quiet = lane.admitted_count - lane.get_completed_count(Stage::consensus) <
                        backlog.unfinalized_order_count / static_cast<int64_t>(backlog.lane_count);
  const LinkProgress link{lane.admitted_count,
                          lane.get_completed_count(Stage::network),
                          queues_.front().get_oldest_age(now),
                          backlog.finalized_block_age,
                          backlog.quorum_round_trip,
                          is_quiet};
  const std::optional<int64_t> link_limit = slow_link_.update_limit(elapsed, link);
  if (link_limit) {
    for (int64_t reserve_count = 0; int64_t& limit : grant.admission_limits) {
      limit = std::min(limit, *link_limit + reserve_count);
      reserve_count += slow_link_reserve_count;
    }
    // Carrying promised orders would bypass the limit.
    grant.promise_limit = 0;
    grant.bottleneck = Stage::network;
  }
  // A stage's delay includes that of the stages before it, so the first under pressure is the cause.
  for (const Stage stage : {Stage::consensus, Stage::verification, Stage::execution}) {
    StageQueue& queue = queues_.at(static_cast<size_t>(stage));
    const auto pace =
        queue.update(now, elapsed, lane.admitted_count, lane.get_completed_count(stage), compute_quiet_rate(backlog));
    if (!grant.bottleneck && queue.is_under_pressure(now)) grant.bottleneck = stage;
    if (pace && (!grant.pace || pace->admission_limit < grant.pace->admission_limit)) grant.pace = pace;
  }
  grant.is_network_busy = estimate_network_delay(now) > 0us;
  grant.min_batch_interval = grant.bottleneck ? max_batch_interval : compute_batch_interval(now);
  if (link_limit) grant.min_batch_interval = slow_link_batch_interval;
  return grant;
}

}  // namespace tuvalo::flow
