#include "node/congestion_control.hpp"

#include <cmath>

namespace tuvalo::node {
namespace {

using ingress::BatchToken;

// A late promise may also come from a starved host or a hot lane, which sending less would not cure. So the target is
// generous while blocks are on time, and falls to the minimum as they lag by up to max_block_lag.
constexpr Duration min_queue_target = 12ms;
constexpr Duration max_queue_target = 65ms;
constexpr Duration max_block_lag = 400ms;
// Blocks that are this much slower than their interval still count as on time, as with a distant minority.
constexpr double block_interval_tolerance = 1.06;
constexpr Duration min_finality_target = 400ms;
// A dead leader and its successor can delay promises this long.
constexpr Duration max_promise_gap = 250ms;
// With 1 s, the minimum followed the queue that it allowed, and rose without bound.
constexpr Duration round_trip_period = 5s;
// No lane lets so long a queue stand, so a round trip that grows by more has a new path.
constexpr Duration max_queue_delay = 150ms;

}  // namespace

void CongestionControl::on_batch_sent(Instant now, BatchToken token) {
  promise_window_.on_batch_sent(now, token);
  finality_window_.on_batch_sent(now, token);
}

void CongestionControl::on_promised(Instant now, BatchToken token) {
  promise_time_ = now;
  has_promises_ = true;
  promise_window_.on_acknowledged(now, token);
}

void CongestionControl::on_finalized(Instant now, BatchToken token) {
  if (promise_window_.on_acknowledged(now, token)) has_promises_ = now - promise_time_ < max_promise_gap;
  finality_window_.on_acknowledged(now, token);
}

Duration CongestionControl::update_base_round_trip(Instant now, Duration round_trip) {
  if (round_trip == 0us) return 0us;
  if (round_trip - max_queue_delay > std::ranges::min(min_round_trips_)) min_round_trips_.fill(round_trip);
  if (now >= period_end_time_) {
    min_round_trips_ = {round_trip, min_round_trips_[0]};
    period_end_time_ = now + round_trip_period;
  }
  min_round_trips_[0] = std::min(min_round_trips_[0], round_trip);
  return std::ranges::min(min_round_trips_);
}

Duration CongestionControl::update_queue_target(Instant now, const ChainPace& pace) {
  const Duration elapsed = now - std::exchange(update_time_, now).value_or(now);
  const uint64_t block_count = (pace.finalized_height - std::exchange(finalized_height_, pace.finalized_height)).value;
  const auto progress = pace.block_interval * (block_interval_tolerance * static_cast<double>(block_count));
  block_lag_ = std::clamp<Duration>(block_lag_ + elapsed - std::chrono::round<Duration>(progress), 0us, max_block_lag);
  const double factor = std::pow(1.0 * min_queue_target / max_queue_target, 1.0 * block_lag_ / max_block_lag);
  return std::chrono::round<Duration>(max_queue_target * factor);
}

BatchToken CongestionControl::advance_window(Instant now, const ChainPace& pace) {
  const Duration path_delay = update_base_round_trip(now, pace.quorum_round_trip) * 5 / 4;
  // The batch interval grows with a leader's work for all lanes, and so does a promise's delay at any load.
  const Duration queue_target = std::max(update_queue_target(now, pace), 2 * pace.batch_interval);
  // A batch, its proposal, the votes and the commit votes each cross the network, and may wait for a round.
  const Duration finality_target = min_finality_target + 4 * pace.quorum_round_trip;
  promise_window_.set_target_delay(has_promises_ ? path_delay + queue_target : finality_target);
  finality_window_.set_target_delay(finality_target);

  return std::min(promise_window_.advance_end(now, pace.batch_interval),
                  finality_window_.advance_end(now, pace.batch_interval));
}

}  // namespace tuvalo::node
