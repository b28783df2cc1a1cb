// Finds that the client's validator shows an old chain, and so hides the updates since, within 1.8 s. A pure state
// machine, whose TypeScript twin runs the same scenarios. It compares block time with the monotonic clock, so a wrong
// wall clock, a halt or a chain that is late as a whole costs one move.
#pragma once

#include <optional>

#include "util/time.hpp"

namespace tuvalo::client {

class LagMonitor {
 public:
  LagMonitor(uint64_t wall_time_ms, Instant now);

  // How long a lag must last. The blocks that were in flight during a halt become final long after their times, but new
  // ones follow within the default.
  void set_confirmation_delay(Duration delay) { confirmation_delay_ = delay; }
  // A verified result has the block time `time_ms`.
  void on_result(uint64_t time_ms, Instant now);
  // The client's head has the block time `time_ms`, and `age` by its validator's word. Returns true if the chain must
  // be well past that block, now and also a moment ago. The next result then sets the estimate of block time afresh.
  bool detect_lag(uint64_t time_ms, Duration age, Instant now);
  // The client has another validator, and a head of `time_ms`. If that is old, a further move would not help.
  void on_move(uint64_t time_ms, Instant now);
  // When to call detect_lag() if no message comes, which is after `now`.
  Instant get_next_deadline(uint64_t time_ms, Instant now) const;
  // Whether a new status would soon decide a suspicion.
  bool is_confirming(Instant now) const;

 private:
  Duration estimate_time(Instant now) const;
  Duration compute_lag(uint64_t time_ms, Instant now) const;
  void reset_estimate();

  // Block time was at least `time_` at `sample_time_`.
  std::optional<Duration> time_;
  Instant sample_time_;
  std::optional<Instant> suspicion_time_;
  Duration confirmation_delay_ = 300ms;
};

}  // namespace tuvalo::client
