#include "client/head_tracker.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::client {

// When a result arrives, the next block is usually proposed already.
constexpr uint64_t result_lag_blocks = 2;
// The chain advances while a result comes and the order goes. An order's own blocks cover this much of that time.
constexpr Duration covered_round_trip = 200ms;
// A status with the same height shows a gap between blocks of at most this. A longer one may be a block that is still
// executing, while consensus goes on.
constexpr Duration max_confirmed_gap = 200ms;
// The height decides while blocks flow. The time decides after a halt, so that stale orders do not trade.
constexpr Duration time_expiry_slack = 2s;
constexpr Duration max_result_lag = 1400ms;
// Long enough to pass a few validators.
constexpr Duration max_unconfirmed_advance = 6s;
constexpr int64_t drift_divisor = 100;
// While validators correct their clocks, block time runs up to 5% faster than real time.
constexpr int64_t block_time_drift_divisor = 20;
constexpr uint64_t max_age_ms = uint64_t{1} << 40;

Duration get_age(const protocol::Status& status) {
  return std::chrono::milliseconds(std::min(status.age_ms, max_age_ms));
}

bool HeadTracker::on_result(const protocol::ResultHeader& header, Instant now) {
  if (header.height <= height_) return false;
  // A result that arrives later after its block's time than usual shows that consensus is ahead of the results. The
  // usual delay includes the offset between the clocks, and rises slowly so that it follows their drift.
  const Duration delay = now.time_since_epoch() - std::chrono::milliseconds(header.time_ms);
  lowest_delay_ = has_head() ? std::min(delay, lowest_delay_ + (now - advanced_at_) / drift_divisor) : delay;
  result_lag_ = std::min(delay - lowest_delay_, max_result_lag);
  if (has_head()) previous_confirmed_at_ = confirmed_at_;
  height_ = header.height;
  time_ms_ = header.time_ms;
  finalized_at_ = advanced_at_ = confirmed_at_ = now;
  is_halted_ = is_behind_ = false;
  return true;
}

void HeadTracker::on_status(protocol::Height height, Duration age, Instant now) {
  if (height != height_) return;
  finalized_at_ = std::min(finalized_at_, now - age);
  if (!is_behind_) confirmed_at_ = now;
}

void HeadTracker::on_age_sample(const protocol::ResultHeader& header, Instant final_time) {
  sample_time_ms_ = header.time_ms;
  sample_final_time_ = final_time - 1ms;  // Status::age_ms is rounded down.
}

Duration HeadTracker::get_age(Instant now) const {
  if (!sample_final_time_) return get_shown_age(now);
  const Duration extrapolation = get_extrapolation();
  const Instant final_time = *sample_final_time_ + extrapolation - extrapolation / block_time_drift_divisor;
  return std::max(get_shown_age(now), now - final_time);
}

void HeadTracker::classify_status(Duration age, Duration stall_timeout, Instant now) {
  if (get_shown_age(now) <= stall_timeout) live_status_time_ = now;
  is_age_overstated_ = age > stall_timeout && is_stalled(now, stall_timeout) && is_advancing(now, stall_timeout / 2);
}

bool HeadTracker::is_advancing(Instant now, Duration timeout) const {
  return !is_halted_ && live_status_time_ > now - max_unconfirmed_advance && advanced_at_ > live_status_time_ &&
         now - advanced_at_ + result_lag_ <= timeout;
}

protocol::Expiry HeadTracker::estimate_expiry(uint64_t expiry_blocks, Duration block_interval, Instant now,
                                              Duration round_trip) const {
  const Duration transit = std::max(round_trip - covered_round_trip, Duration::zero());
  const Instant start_time = std::min(confirmed_at_, advanced_at_ + max_confirmed_gap);
  const auto unseen_blocks =
      static_cast<uint64_t>((now - start_time + result_lag_ + transit) / block_interval) + result_lag_blocks;
  const Duration lifetime = block_interval * static_cast<int64_t>(expiry_blocks) + time_expiry_slack;
  // A validator's age is only an upper bound, and an overstated one would extend the order's life.
  const Duration age = std::min(get_shown_age(now), now - previous_confirmed_at_.value_or(finalized_at_));
  return {height_ + std::min(unseen_blocks + expiry_blocks, protocol::max_expiry_blocks),
          time_ms_ + static_cast<uint64_t>((age + lifetime) / 1ms)};
}

}  // namespace tuvalo::client
