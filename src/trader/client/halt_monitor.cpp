#include "client/halt_monitor.hpp"

namespace tuvalo::client {

// The mean time until the client tries another validator anyway.
constexpr Duration move_interval = 24s;
// Recent blocks follow the return of a quorum within half of this.
constexpr Duration recovery_timeout = 8s;
// A validator cannot withhold blocks for this long without being left for its lag.
constexpr Duration min_quiet_duration = 1500ms;
// This many blocks end a halt. For the delay after them, validators are busy with every client's heartbeat.
constexpr uint64_t resumed_block_count = 8;
constexpr Duration resumption_delay = 1s;
// A mean. If all clients returned to their short timeouts together, the first moves would delay the replies to the
// rest.
constexpr Duration recovery_duration = 8s;

void HaltMonitor::on_move(Instant now) {
  move_time_ = now;
  if (now >= end_time_) halt_height_.reset();
}

void HaltMonitor::on_status(bool is_quorum_lost, const HeadTracker& head, Instant now,
                            const std::function<Duration(Duration)>& add_jitter) {
  if (!is_quorum_lost) {
    if (end_time_ > now + recovery_timeout * 3 / 2) end_time_ = now + add_jitter(recovery_timeout);
  } else if (!halt_height_ && !head.has_advanced_since(std::max(move_time_, now - min_quiet_duration))) {
    halt_height_ = head.get_height();
    end_time_ = now + add_jitter(move_interval);
  }
}

void HaltMonitor::on_result(protocol::Height height, Instant now, const std::function<Duration(Duration)>& add_jitter) {
  if (!halt_height_ || height < *halt_height_ + resumed_block_count) return;
  halt_height_.reset();
  end_time_ = std::min(end_time_, now + resumption_delay);
  recovery_end_time_ = now + add_jitter(recovery_duration);
}

void HaltMonitor::on_late_reply(Instant now, const std::function<Duration(Duration)>& add_jitter) {
  recovery_end_time_ = std::max(recovery_end_time_, now + add_jitter(recovery_duration));
}

}  // namespace tuvalo::client
