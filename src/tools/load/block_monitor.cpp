#include "load/block_monitor.hpp"

namespace tuvalo::load {

bool BlockMonitor::is_stalled() const {
  const std::lock_guard lock(mutex_);
  return is_stall_reported_;
}

void BlockMonitor::record_height(protocol::Height height, Instant now) {
  if (height <= get_height()) return;
  const std::lock_guard lock(mutex_);
  if (height <= get_height()) return;
  append_stall(stalls_, now);
  max_gap_ = std::max(max_gap_, now - last_block_time_);
  if (start_time_ && now >= *start_time_) {
    const auto index = static_cast<size_t>((now - *start_time_) / 1s);
    intervals_.resize(std::max(intervals_.size(), index + 1));
    intervals_[index].block_count += (height - get_height()).value;
    intervals_[index].max_gap = std::max(intervals_[index].max_gap, now - last_block_time_);
  }
  last_block_time_ = now;
  is_stall_reported_ = false;
  height_ = height.value;
}

void BlockMonitor::record_stall_report() {
  const std::lock_guard lock(mutex_);
  is_stall_reported_ = true;
}

void BlockMonitor::start_measurement(Instant now) {
  const std::lock_guard lock(mutex_);
  start_time_ = now;
  start_height_ = get_height();
  last_block_time_ = now;
  max_gap_ = {};
  stalls_.clear();
}

BlockMeasurement BlockMonitor::get_measurement(Instant now) const {
  const std::lock_guard lock(mutex_);
  return {.block_count = (get_height() - start_height_).value,
          .max_gap = std::max(max_gap_, now - last_block_time_),
          .intervals = intervals_};
}

std::vector<StallRecord> BlockMonitor::get_stalls(Instant now) const {
  const std::lock_guard lock(mutex_);
  std::vector<StallRecord> stalls = stalls_;
  append_stall(stalls, now);
  return stalls;
}

void BlockMonitor::append_stall(std::vector<StallRecord>& stalls, Instant now) const {
  if (now - last_block_time_ >= 1s) stalls.push_back({get_height(), now - last_block_time_, is_stall_reported_});
}

}  // namespace tuvalo::load
