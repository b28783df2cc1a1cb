// Finds that the client's validator shows an old chain as the current one, and so hides the updates since. A pure state
// machine, whose TypeScript twin runs the same scenarios. It compares block time with the monotonic clock, so a wrong
// wall clock costs one move at most.
#pragma once

#include <optional>

#include "util/time.hpp"

namespace tuvalo::client {

class LagMonitor {
 public:
  LagMonitor(uint64_t wall_time_ms, Instant now);

  // A verified result has the block time `time_ms`.
  void on_result(uint64_t time_ms, Instant now);
  // The blocks that were in flight during a stall become final long after their times.
  void on_stall(Instant now) { stall_time_ = now; }
  // In reply to a request of `request_time`, the validator gave `age` for its newest block, of `time_ms`. Returns true
  // if the chain must be well past that block. The next result then sets the estimate of block time afresh.
  bool detect_lag(uint64_t time_ms, Duration age, Instant request_time);

 private:
  Duration estimate_time(Instant now) const;

  // Block time was at least `time_` at `sample_time_`.
  std::optional<Duration> time_;
  Instant sample_time_;
  Instant stall_time_ = Instant::min();
};

}  // namespace tuvalo::client
