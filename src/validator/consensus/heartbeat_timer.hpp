// Decides when this validator's heartbeats are due, and which of them carry a round-trip probe.
#pragma once

#include "consensus/messages.hpp"

namespace tuvalo::consensus {

struct HeartbeatPlan {
  bool has_probe = false;
  bool is_deferrable = false;
};

class HeartbeatTimer {
 public:
  // Absent unless `heartbeat` is due, or changes whose rounds peers skip.
  std::optional<HeartbeatPlan> plan_on_tick(Instant now, const Heartbeat& heartbeat, bool is_upcoming_leader) const;
  // This validator has just broadcast a message, which shows that it is alive and whose packets a heartbeat can share.
  std::optional<HeartbeatPlan> plan_after_broadcast(Instant now);
  // Whether peers that expect a message now could take this validator for silent.
  bool is_quiet(Instant now) const;
  void on_sent(Instant now, Heartbeat heartbeat, HeartbeatPlan plan);

 private:
  Heartbeat sent_heartbeat_;
  Instant heartbeat_sent_at_;
  Instant broadcast_at_;
  Instant probe_sent_at_;
};

}  // namespace tuvalo::consensus
