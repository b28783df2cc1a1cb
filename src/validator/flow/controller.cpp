#include "flow/controller.hpp"

#include <algorithm>
#include <span>

namespace tuvalo::flow {
namespace {

// Votes share the network's queue, so it must be short. A later queue only delays results, and its backlog after a
// failed round or a liquidation cascade must not count as overload. Other lanes' batches prove at once that the links
// carry them, but not that execution does.
constexpr WindowOptions delivery_options{.target_queue_delay = 10ms,
                                         .late_queue_delay = 60ms,
                                         .max_silence = 420ms,
                                         .stall_tolerance = 250ms,
                                         .received_time_constant = 100ms};
constexpr WindowOptions execution_options{.target_queue_delay = 100ms,
                                          .late_queue_delay = 120ms,
                                          .max_silence = 600ms,
                                          .stall_tolerance = 1s,
                                          .received_time_constant = 1s};

// The windows' greatest sizes, for a surge so steep that it would fill the path before any order is late. They are of
// Backlog::direct_entries_per_second, and for all lanes together of Backlog::verifications_per_second.
constexpr double max_undelivered_seconds = 0.3;
constexpr double max_unverified_seconds = 0.5;
// A validator stops voting at 30, whatever the size of this lane's window.
constexpr double max_unexecuted_block_count = 28;
// The part of that, and of the lane's room in one block, that each Priority may fill.
constexpr std::array<double, priority_count> fill_ratios{0.7, 0.8, 0.9, 1};
// Consensus recovers from failed rounds only once the links are empty, so a lane under pressure drains them then.
constexpr Duration max_finality_wait = 110ms;
// An order's path to execution takes at least the first plus the second times the round trip. Lanes that measured
// shorter delays would have different targets, and the one with the longest would take the others' capacity.
constexpr Duration min_execution_delay = 50ms;
constexpr int execution_round_trip_count = 2;
// A round trip can include a queue, so the path's may rise only by this part of the elapsed time.
constexpr int path_rise_divisor = 50;

}  // namespace

void LaneProgress::complete_orders(Stage stage, uint64_t end_count) {
  for (int64_t& count : std::span(completed_counts).first(static_cast<size_t>(stage) + 1))
    count = std::max(count, static_cast<int64_t>(end_count));
}

Stage LaneProgress::find_fullest_stage() const {
  const auto count_orders = [this](Stage stage) {
    const auto index = static_cast<size_t>(stage);
    return (stage == Stage::consensus ? admitted_count : completed_counts.at(index - 1)) - completed_counts.at(index);
  };
  return std::ranges::max({Stage::consensus, Stage::verification, Stage::execution}, {}, count_orders);
}

Controller::Controller() : undelivered_(delivery_options), unexecuted_(execution_options) {}

AdmissionLimits Controller::update_delivery_window(Instant now, Duration elapsed, const LaneProgress& lane,
                                                   const Backlog& backlog) {
  const bool has_links = backlog.lane_count > 1;
  const int64_t peer_order_count = std::max(peer_order_count_, lane.received_count - lane.admitted_count);
  return undelivered_.update_limits(
      now, elapsed,
      {.admitted_count = lane.admitted_count,
       .completed_count = has_links ? lane.get_completed_count(Stage::network) : lane.admitted_count,
       .max_size = has_links && backlog.direct_entries_per_second
                       ? static_cast<int64_t>(*backlog.direct_entries_per_second * max_undelivered_seconds)
                       : INT32_MAX,
       .received_count = lane.received_count,
       .lane_count = backlog.lane_count,
       .min_path_delay = path_round_trip_,
       .has_other_progress = std::exchange(peer_order_count_, peer_order_count) < peer_order_count,
       .must_drain = lane.get_completed_count(Stage::consensus) == lane.get_completed_count(Stage::execution) &&
                     unexecuted_.get_oldest_wait(now) >= max_finality_wait,
       // That window's queue must not stand on the links.
       .has_other_pressure = unexecuted_.is_under_pressure(now)});
}

AdmissionLimits Controller::update_execution_window(Instant now, Duration elapsed, const LaneProgress& lane,
                                                    const Backlog& backlog) {
  const int64_t executed_count = lane.get_completed_count(Stage::execution);
  const int64_t verification_room =
      static_cast<int64_t>(backlog.verifications_per_second * max_unverified_seconds) - backlog.unverified_order_count;
  if (unexecuted_.get_oldest_wait(now) >= execution_options.target_queue_delay / 2)
    slowest_stage_ = lane.find_fullest_stage();
  return unexecuted_.update_limits(
      now, elapsed,
      {.admitted_count = lane.admitted_count,
       .completed_count = executed_count,
       .max_size = lane.admitted_count - executed_count + std::max<int64_t>(verification_room, 0),
       .received_count = lane.received_count,
       .lane_count = backlog.lane_count,
       .min_path_delay = min_execution_delay + execution_round_trip_count * path_round_trip_});
}

// Next to a queue, a longer interval delays little and saves the batches' fixed costs. It also keeps a halt from using
// up the lane's batch count.
Duration Controller::compute_batch_interval(Instant now) const {
  return std::min(std::max(undelivered_.get_oldest_age(now) / 4, unexecuted_.get_oldest_age(now) / 64),
                  max_batch_interval);
}

Grant Controller::compute_grant(Instant now, const LaneProgress& lane, const Backlog& backlog) {
  const Duration elapsed = std::max(now - std::exchange(grant_time_, now).value_or(now), 1us);
  if (!undelivered_.is_under_pressure(now) && !unexecuted_.is_under_pressure(now))
    path_round_trip_ += elapsed / path_rise_divisor;
  if (path_round_trip_ > backlog.quorum_round_trip || !has_round_trip_) path_round_trip_ = backlog.quorum_round_trip;
  has_round_trip_ = backlog.quorum_round_trip > 0us;

  const AdmissionLimits execution_limits = update_execution_window(now, elapsed, lane, backlog);
  const AdmissionLimits delivery_limits = update_delivery_window(now, elapsed, lane, backlog);
  Grant grant{.promise_limit = backlog.free_order_count, .lane_count = backlog.lane_count};
  for (size_t priority = 0; priority < priority_count; ++priority) {
    const int64_t lane_room = backlog.free_order_count - backlog.lane_order_capacity +
                              std::llround(fill_ratios.at(priority) * static_cast<double>(backlog.lane_order_capacity));
    const bool can_execute =
        backlog.unexecuted_block_count < static_cast<int64_t>(fill_ratios.at(priority) * max_unexecuted_block_count);
    grant.admission_limits.at(priority) = std::min({execution_limits.at(priority), delivery_limits.at(priority),
                                                    lane.admitted_count + (can_execute ? lane_room : 0)});
  }
  if (undelivered_.is_under_pressure(now)) {
    grant.bottleneck = Stage::network;
  } else if (unexecuted_.is_under_pressure(now)) {
    grant.bottleneck = slowest_stage_;
  } else if (grant.admission_limits.front() <= lane.admitted_count) {
    grant.bottleneck = lane.find_fullest_stage();
  }
  grant.proven_orders_per_second = static_cast<double>(backlog.lane_count) *
                                   (grant.bottleneck == Stage::network ? undelivered_ : unexecuted_).get_proven_rate();
  grant.is_network_busy = estimate_network_delay(now) > 0us;
  grant.min_batch_interval = grant.bottleneck ? max_batch_interval : compute_batch_interval(now);
  return grant;
}

}  // namespace tuvalo::flow
