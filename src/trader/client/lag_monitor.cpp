#include "client/lag_monitor.hpp"

namespace tuvalo::client {

constexpr Duration max_lag = 1s;
// An age is the validator's word, so it excuses only this much more.
constexpr Duration max_excused_age = 500ms;
constexpr Duration max_wall_clock_error = 1s;
// The host's clock may run this much faster than the validators'.
constexpr int64_t drift_divisor = 5'000;

LagMonitor::LagMonitor(uint64_t wall_time_ms, Instant now)
    : time_(std::chrono::milliseconds(wall_time_ms) - max_wall_clock_error), sample_time_(now) {}

Duration LagMonitor::estimate_time(Instant now) const {
  const Duration elapsed = now - sample_time_;
  return *time_ + elapsed - elapsed / drift_divisor;
}

void LagMonitor::on_result(uint64_t time_ms, Instant now) {
  const Duration time = std::chrono::milliseconds(time_ms);
  if (time_ && time <= estimate_time(now)) return;
  time_ = time;
  sample_time_ = now;
}

Duration LagMonitor::compute_lag(uint64_t time_ms, Instant now) const {
  return time_ ? estimate_time(now) - std::chrono::milliseconds(time_ms) : Duration::zero();
}

void LagMonitor::reset_estimate() {
  time_.reset();
  suspicion_time_.reset();
}

// Only a recent block ends a suspicion. A high age does not, since a validator could give one every other time.
bool LagMonitor::detect_lag(uint64_t time_ms, Duration age, Instant now) {
  const Duration lag = compute_lag(time_ms, now);
  if (lag <= max_lag) suspicion_time_.reset();
  if (lag - std::min(age, max_excused_age) <= max_lag) return false;
  if (!suspicion_time_) suspicion_time_ = now;
  if (now - *suspicion_time_ < confirmation_delay_) return false;
  reset_estimate();
  return true;
}

void LagMonitor::on_move(uint64_t time_ms, Instant now) {
  if (compute_lag(time_ms, now) > max_lag) reset_estimate();
}

Instant LagMonitor::get_next_deadline(uint64_t time_ms, Instant now) const {
  if (!time_) return Instant::max();
  if (suspicion_time_ && now < *suspicion_time_ + confirmation_delay_) return *suspicion_time_ + confirmation_delay_;
  return now + std::max<Duration>(max_lag + max_excused_age - compute_lag(time_ms, now), 0ms) + 1ms;
}

bool LagMonitor::is_confirming(Instant now) const {
  return suspicion_time_ && now - *suspicion_time_ < 2 * confirmation_delay_;
}

}  // namespace tuvalo::client
