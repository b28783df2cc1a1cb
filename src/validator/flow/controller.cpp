#include "flow/controller.hpp"

#include <algorithm>

#include "protocol/limits.hpp"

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

// The greatest size of the undelivered window, as a time at Backlog::direct_entries_per_second. A steep surge would
// fill the links before any order is late.
constexpr double max_undelivered_seconds = 0.3;
// The same for the promised orders that are in no lane. The leader may have to carry them all, which no window limits,
// and no block is final before they have crossed its link.
constexpr double max_promised_seconds = 1;
// Consensus recovers from failed rounds only once the links are empty, so a lane under pressure drains them then.
constexpr Duration max_finality_wait = 110ms;
// An order's path to execution takes at least the first plus the second times the round trip. Lanes that measured
// shorter delays would have different targets, and the one with the longest would take the others' capacity.
constexpr Duration min_execution_delay = 50ms;
constexpr int execution_round_trip_count = 2;
// A round trip can include a queue, so without pressure the path's rises by only this part of the elapsed time.
constexpr int path_rise_divisor = 50;
// A round trip is level if it stays within the first for the second plus two round trips.
constexpr Duration max_level_deviation = 5ms;
constexpr Duration min_level_duration = 500ms;
// Of the queues at both ends of a link.
constexpr Duration max_paced_queue_delay = 2 * delivery_options.target_queue_delay + max_level_deviation;

int64_t compute_promise_limit(const Backlog& backlog) {
  if (!backlog.direct_entries_per_second) return backlog.free_order_count;
  return std::min(backlog.free_order_count,
                  static_cast<int64_t>(*backlog.direct_entries_per_second * max_promised_seconds));
}

}  // namespace

Controller::Controller() : undelivered_(delivery_options), unexecuted_(execution_options) {}

Duration Controller::get_min_execution_delay() const {
  return min_execution_delay + execution_round_trip_count * path_round_trip_;
}

// A queue grows or drains, unless pacing holds it at its target. So a longer round trip that stays level is the path's.
void Controller::update_path_round_trip(Instant now, Duration elapsed, Duration round_trip) {
  if (std::chrono::abs(round_trip - level_round_trip_) > max_level_deviation || undelivered_.is_blocked(now)) {
    level_round_trip_ = round_trip;
    level_start_time_ = now;
  }
  if (!undelivered_.is_under_pressure(now) && !unexecuted_.is_under_pressure(now))
    path_round_trip_ += elapsed / path_rise_divisor;
  const bool has_path_grown = now - level_start_time_ > min_level_duration + 2 * round_trip &&
                              round_trip > path_round_trip_ * 5 / 4 + max_paced_queue_delay;
  if (round_trip < path_round_trip_ || has_path_grown || !has_round_trip_) path_round_trip_ = round_trip;
  has_round_trip_ = round_trip > 0us;
}

// If blocks take nothing of the lane although its link has no queue, its orders do not wait for capacity. They execute
// only if leaders promise and carry them, which pressure would prevent.
LaneProgress Controller::skip_excluded_orders(const LaneProgress& lane, const Backlog& backlog) {
  const int64_t finalized_count = lane.get_completed_count(Stage::consensus);
  if (std::exchange(finalized_count_, finalized_count) < finalized_count || finalized_count == lane.admitted_count)
    inclusion_height_ = backlog.finalized_height;
  if (backlog.finalized_height >= inclusion_height_ + protocol::default_expiry_blocks &&
      backlog.finalized_block_age < get_min_execution_delay() + max_finality_wait &&
      backlog.quorum_round_trip <= path_round_trip_ + delivery_options.target_queue_delay)
    excluded_count_ = lane.admitted_count;
  LaneProgress progress = lane;
  progress.complete_orders(Stage::execution, static_cast<uint64_t>(excluded_count_));
  return progress;
}

// Blocks are further apart on a long path. The lane's own wait is measured from a path delay that a lasting queue can
// raise, so the block's age counts too.
bool Controller::is_finality_late(Instant now, const LaneProgress& lane, const Backlog& backlog) const {
  return backlog.finalized_block_age >= get_min_execution_delay() + max_finality_wait ||
         (lane.get_completed_count(Stage::consensus) == lane.get_completed_count(Stage::execution) &&
          unexecuted_.get_oldest_wait(now) >= max_finality_wait + execution_round_trip_count * path_round_trip_);
}

AdmissionLimits Controller::update_delivery_window(Instant now, Duration elapsed, const LaneProgress& lane,
                                                   const Backlog& backlog, int64_t delivered_count) {
  const int64_t skipped_count = lane.get_completed_count(Stage::network) - delivered_count;
  const bool has_links = backlog.lane_count > 1;
  const int64_t peer_order_count = std::max(peer_order_count_, lane.received_count - lane.admitted_count);
  return undelivered_.update_limits(
      now, elapsed,
      {.admitted_count = lane.admitted_count,
       .completed_count = has_links ? lane.get_completed_count(Stage::network) : lane.admitted_count,
       .max_size =
           has_links && backlog.direct_entries_per_second
               ? static_cast<int64_t>(*backlog.direct_entries_per_second * max_undelivered_seconds) - skipped_count
               : INT32_MAX,
       .received_count = lane.received_count,
       .lane_count = backlog.lane_count,
       .min_path_delay = path_round_trip_,
       .has_other_progress = std::exchange(peer_order_count_, peer_order_count) < peer_order_count,
       .must_drain = is_finality_late(now, lane, backlog),
       // That window's queue must not stand on the links.
       .has_other_pressure = unexecuted_.is_under_pressure(now)});
}

AdmissionLimits Controller::update_execution_window(Instant now, Duration elapsed, const LaneProgress& lane,
                                                    const Backlog& backlog, const BacklogRoom& room) {
  const int64_t executed_count = lane.get_completed_count(Stage::execution);
  if (room.full_stage) {
    slowest_stage_ = *room.full_stage;
  } else if (unexecuted_.get_oldest_wait(now) >= execution_options.target_queue_delay / 2) {
    slowest_stage_ = lane.find_fullest_stage();
  }
  return unexecuted_.update_limits(now, elapsed,
                                   {.admitted_count = lane.admitted_count,
                                    .completed_count = executed_count,
                                    .max_size = room.full_stage ? lane.admitted_count - executed_count : INT32_MAX,
                                    .received_count = lane.received_count,
                                    .lane_count = backlog.lane_count,
                                    .min_path_delay = get_min_execution_delay()});
}

// Next to a queue, a longer interval delays little and saves the batches' fixed costs. It also keeps a halt from using
// up the lane's batch count.
Duration Controller::compute_batch_interval(Instant now) const {
  return std::min(std::max(undelivered_.get_oldest_age(now) / 4, unexecuted_.get_oldest_age(now) / 64),
                  max_batch_interval);
}

Grant Controller::compute_grant(Instant now, const LaneProgress& lane, const Backlog& backlog) {
  const Duration elapsed = std::max(now - std::exchange(grant_time_, now).value_or(now), 1us);
  update_path_round_trip(now, elapsed, backlog.quorum_round_trip);
  const BacklogRoom room = bounds_.update_limits(elapsed, lane, backlog);
  const LaneProgress progress = skip_excluded_orders(lane, backlog);
  const AdmissionLimits execution_limits = update_execution_window(now, elapsed, progress, backlog, room);
  const AdmissionLimits delivery_limits =
      update_delivery_window(now, elapsed, progress, backlog, lane.get_completed_count(Stage::network));
  Grant grant{.promise_limit = compute_promise_limit(backlog), .lane_count = backlog.lane_count};
  for (size_t priority = 0; priority < priority_count; ++priority) {
    grant.admission_limits.at(priority) =
        std::min({execution_limits.at(priority), delivery_limits.at(priority), room.limits.at(priority)});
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
