#include "client/latency_comparison.hpp"

#include <algorithm>

namespace tuvalo::client {

// The primary may be slower by this much plus a quarter of the standby's round trip.
constexpr Duration fixed_tolerance = 500us;
// So that neither one long pause nor the backlog of one burst causes a move.
constexpr Duration max_sample_excess = 10ms;
constexpr Duration base_threshold = 120ms;
constexpr Duration base_silence_timeout = 8ms;
constexpr int max_recent_move_count = 3;
constexpr Duration backoff_decay_interval = 30s;

void LatencyComparison::add_sample(Duration primary_round_trip, Duration standby_round_trip, Instant now) {
  const Duration excess = primary_round_trip - standby_round_trip * 5 / 4 - fixed_tolerance;
  excess_ = std::max(Duration::zero(), excess_ + std::min(excess, max_sample_excess));
  if (recent_move_count_ > 0 && excess_ == Duration::zero() && now - backoff_time_ >= backoff_decay_interval) {
    --recent_move_count_;
    backoff_time_ = now;
  }
}

bool LatencyComparison::is_primary_slow() const { return excess_ >= base_threshold * get_backoff_factor(); }

Duration LatencyComparison::get_silence_timeout() const { return base_silence_timeout * get_backoff_factor(); }

void LatencyComparison::on_move(Instant now) {
  recent_move_count_ = std::min(recent_move_count_ + 1, max_recent_move_count);
  backoff_time_ = now;
}

}  // namespace tuvalo::client
