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
  // The client's head has the block time `time_ms`, and `age` by its validator's word. Returns true if the chain must
  // be well past that block, now and also a moment ago. The next result then sets the estimate of block time afresh.
  bool detect_lag(uint64_t time_ms, Duration age, Instant now);
  // Whether a new status would soon decide a suspicion.
  bool is_confirming(Instant now) const;

 private:
  Duration estimate_time(Instant now) const;

  // Block time was at least `time_` at `sample_time_`.
  std::optional<Duration> time_;
  Instant sample_time_;
  std::optional<Instant> suspicion_time_;
};

}  // namespace tuvalo::client
