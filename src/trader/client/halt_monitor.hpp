// Keeps a client with its validator while the chain has lost its quorum, and until blocks flow again. No other
// validator could serve it better, and the handshakes of all clients would delay the recovery. A pure state machine.
//
// The report is one validator's word. It counts only while that validator shows no new block, and then the LagMonitor
// causes one move. See journal/decisions/light-client-storms.md.
#pragma once

#include "client/head_tracker.hpp"

namespace tuvalo::client {

class HaltMonitor {
 public:
  // The client has another validator, whose first status is about to follow.
  void on_move(Instant now);
  // `add_jitter` maps a delay to one from half to one and a half times as long.
  void on_status(bool is_quorum_lost, const HeadTracker& head, Instant now,
                 const std::function<Duration(Duration)>& add_jitter);
  void on_result(protocol::Height height, Instant now, const std::function<Duration(Duration)>& add_jitter);
  // A validator that seemed silent has answered before any other.
  void on_late_reply(Instant now, const std::function<Duration(Duration)>& add_jitter);

  // Until then, only a silent validator is left.
  Instant get_end_time() const { return end_time_; }
  // Whether a halt or a late reply is so recent that silence more likely shows a busy validator than a dead one.
  bool is_recovering(Instant now) const { return now < recovery_end_time_; }

 private:
  Instant move_time_;
  Instant end_time_ = Instant::min();
  Instant recovery_end_time_ = Instant::min();
  std::optional<protocol::Height> halt_height_;  // Set while a report counts, or has expired at this validator.
};

}  // namespace tuvalo::client
