#include "client/lag_monitor.hpp"

namespace tuvalo::client {

constexpr Duration max_lag = 1s;
constexpr Duration max_wall_clock_error = 1s;
constexpr Duration stall_grace = 2s;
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

bool LagMonitor::detect_lag(uint64_t time_ms, Duration age, Instant request_time) {
  if (!time_ || request_time < stall_time_ + stall_grace) return false;
  if (estimate_time(request_time) - age - std::chrono::milliseconds(time_ms) <= max_lag) return false;
  time_.reset();
  return true;
}

}  // namespace tuvalo::client
