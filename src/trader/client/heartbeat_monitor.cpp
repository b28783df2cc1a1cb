#include "client/heartbeat_monitor.hpp"

namespace tuvalo::client {

void HeartbeatMonitor::on_logout() {
  period_start_.reset();
  is_missing_ = false;
}

void HeartbeatMonitor::on_status(protocol::Height height, uint64_t time_ms) {
  if (!period_start_ && height >= registered_height_) period_start_ = {height, time_ms};
}

void HeartbeatMonitor::on_heartbeat(protocol::Height height, uint64_t time_ms) {
  on_registered(height);
  if (!period_start_ || height > period_start_->height) period_start_ = {height, time_ms};
}

void HeartbeatMonitor::on_registered(protocol::Height height) {
  registered_height_ = std::min(height, registered_height_.value_or(height));
  is_missing_ = false;
  // The account may have registered after its slot in this period.
  if (period_start_ && period_start_->height < registered_height_) period_start_.reset();
}

HeartbeatFinding HeartbeatMonitor::check_heartbeats(uint64_t time_ms) {
  if (!period_start_ || !protocol::is_heartbeat_superseded(period_start_->time_ms, time_ms))
    return HeartbeatFinding::none;
  if (registered_height_) return HeartbeatFinding::withheld;
  return std::exchange(is_missing_, true) ? HeartbeatFinding::none : HeartbeatFinding::missing;
}

}  // namespace tuvalo::client
