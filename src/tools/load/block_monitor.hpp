// Follows the highest result that any client of a run has verified, for the block rate and the longest gap.
#pragma once

#include <atomic>
#include <mutex>

#include "load/history.hpp"
#include "load/report.hpp"

namespace tuvalo::load {

struct BlockMeasurement {
  uint64_t block_count = 0;
  Duration max_gap{};
  std::vector<BlockInterval> intervals;
};

// Thread-safe.
class BlockMonitor {
 public:
  protocol::Height get_height() const { return protocol::Height(height_.load(std::memory_order_relaxed)); }
  bool is_stalled() const;

  void record_height(protocol::Height height, Instant now);
  // An SDK client said `stalled`.
  void record_stall_report();

  void start_measurement(Instant now);
  // A gap that is still open counts up to `now`.
  BlockMeasurement get_measurement(Instant now) const;
  // Every gap of a second or more since start_measurement(), an open one included.
  std::vector<StallRecord> get_stalls(Instant now) const;

 private:
  void append_stall(std::vector<StallRecord>& stalls, Instant now) const;

  std::atomic<uint64_t> height_ = 0;
  mutable std::mutex mutex_;
  protocol::Height start_height_;
  Instant last_block_time_;
  Duration max_gap_{};
  std::optional<Instant> start_time_;
  std::vector<BlockInterval> intervals_;
  bool is_stall_reported_ = false;
  std::vector<StallRecord> stalls_;
};

}  // namespace tuvalo::load
