#include "client/markets_monitor.hpp"

namespace tuvalo::client {

void MarketsMonitor::on_push(const protocol::ResultHeader& header) {
  if (header.height < pushed_height_ || !header.state_roots) return;
  pushed_height_ = header.height;
  pushed_hash_ = header.state_roots->markets_hash;
  if (change_ && header.height >= change_->height) change_.reset();
}

bool MarketsMonitor::detect_withholding(const protocol::ResultHeader& header, Duration timeout, Instant now) {
  if (header.height <= pushed_height_ || !header.state_roots) return false;
  if (header.state_roots->markets_hash == pushed_hash_) {
    // A change can be undone between two pushes.
    if (change_ && header.height > change_->height) change_.reset();
    return false;
  }
  if (!change_) change_ = {header.height, header.time_ms, now};
  // Block time jumps after a halt, and real time while the client's loop is blocked.
  return header.time_ms >= change_->time_ms + static_cast<uint64_t>(timeout / 1ms) &&
         now >= change_->arrival_time + timeout;
}

}  // namespace tuvalo::client
