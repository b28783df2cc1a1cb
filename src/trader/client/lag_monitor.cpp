#include "client/lag_monitor.hpp"

namespace tuvalo::client {

constexpr Duration max_lag = 1s;
constexpr Duration max_wall_clock_error = 1s;
// The blocks that were in flight during a halt become final long after their times, but new ones follow within this.
constexpr Duration confirmation_delay = 300ms;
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

// Only a recent block ends a suspicion. A high age does not, since a validator could give one every other time.
bool LagMonitor::detect_lag(uint64_t time_ms, Duration age, Instant now) {
  if (!time_) return false;
  const Duration lag = estimate_time(now) - std::chrono::milliseconds(time_ms);
  if (lag <= max_lag) suspicion_time_.reset();
  if (lag - age <= max_lag) return false;
  if (!suspicion_time_) suspicion_time_ = now;
  if (now - *suspicion_time_ < confirmation_delay) return false;
  time_.reset();
  suspicion_time_.reset();
  return true;
}

bool LagMonitor::is_confirming(Instant now) const {
  return suspicion_time_ && now - *suspicion_time_ < 2 * confirmation_delay;
}

}  // namespace tuvalo::client
