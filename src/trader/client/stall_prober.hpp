// Tells a validator that has fallen behind from a chain that has halted. Such a validator, as one with a stalled disk,
// still answers and still obtains promises, but orders that count their expiry from its height are dropped. A pure
// state machine.
#pragma once

#include <optional>

#include "protocol/types.hpp"
#include "util/time.hpp"

namespace tuvalo::client {

class StallProber {
 public:
  // The client has a new highest result, or a new validator.
  void on_progress(Instant now);
  // The client's validator has shown the client's highest result as its newest.
  void on_unchanged_status(Instant now) { status_time_ = now; }
  void on_refusal(Instant now) { refusal_time_ = now; }

  // When to ask another validator for its newest result.
  Instant get_probe_time(Duration timeout) const;
  // Counts all probes, so that each can go to another validator.
  size_t get_probe_count() const { return probe_count_; }
  void on_probe(Instant now);
  // Returns whether the certified result of `validator` at `height` shows that the client's own has fallen behind.
  bool on_other_result(protocol::ValidatorIndex validator, protocol::Height height, protocol::Height head_height);
  // A validator on a congested link catches up by itself, and a move may lead to an overloaded one. So the client moves
  // only after `stall_timeout`. If the validator was refusing its orders before it stopped, the client is the likely
  // cause, and would overload the next one too.
  Instant get_move_time(Duration stall_timeout) const {
    return better_validator_ && !was_overloaded_ ? progress_time_ + stall_timeout : Instant::max();
  }
  // Requires a finite get_move_time().
  protocol::ValidatorIndex get_better_validator() const { return *better_validator_; }

 private:
  Instant progress_time_;
  Instant status_time_ = Instant::min();
  Instant refusal_time_ = Instant::min();
  bool was_overloaded_ = false;  // At `progress_time_`.
  Instant next_probe_time_ = Instant::min();
  Duration probe_interval_{};  // Zero until the first probe since the last progress.
  size_t probe_count_ = 0;
  std::optional<protocol::ValidatorIndex> better_validator_;
};

}  // namespace tuvalo::client
