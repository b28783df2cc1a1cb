// Decides from pairs of round trips whether the client's validator is persistently slower than its standby. A pure
// state machine. See journal/client-failover.md.
#pragma once

#include "util/time.hpp"

namespace tuvalo::client {

class LatencyComparison {
 public:
  // The round trips of two probes that were sent together.
  void add_sample(Duration primary_round_trip, Duration standby_round_trip, Instant now);
  // Forgets the samples.
  void reset() { excess_ = {}; }
  bool is_primary_slow() const;
  // How long the primary may stay silent after the standby has answered.
  Duration get_silence_timeout() const;
  // Each move raises both limits for a while, so a client whose own traffic slows its validator settles.
  void on_move(Instant now);

 private:
  int64_t get_backoff_factor() const { return int64_t{1} << (2 * recent_move_count_); }

  Duration excess_{};  // The cumulative sum of the primary's delay beyond the tolerance, never below zero.
  int recent_move_count_ = 0;
  Instant backoff_time_;
};

}  // namespace tuvalo::client
