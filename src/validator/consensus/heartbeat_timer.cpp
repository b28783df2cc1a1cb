#include "consensus/heartbeat_timer.hpp"

namespace tuvalo::consensus {

constexpr Duration leader_heartbeat_interval = 8ms;
// A validator that votes in every round sends its heartbeats and probes in the packets of its votes.
constexpr Duration shared_heartbeat_interval = 20ms;
constexpr Duration idle_heartbeat_interval = 65ms;
constexpr Duration urgent_heartbeat_interval = 2ms;
constexpr Duration min_probe_interval = 80ms;
constexpr Duration max_probe_interval = 130ms;

std::optional<HeartbeatPlan> HeartbeatTimer::plan_on_tick(Instant now, const Heartbeat& heartbeat,
                                                          bool is_upcoming_leader) const {
  const bool is_urgent = heartbeat.suspects != sent_heartbeat_.suspects ||
                         heartbeat.first_leader_round.value_or(Round(UINT64_MAX)) !=
                             sent_heartbeat_.first_leader_round.value_or(Round(UINT64_MAX));
  const bool is_due =
      now - heartbeat_sent_at_ >= (is_urgent ? urgent_heartbeat_interval : idle_heartbeat_interval) ||
      (is_upcoming_leader && now - std::max(heartbeat_sent_at_, broadcast_at_) >= leader_heartbeat_interval);
  if (!is_due) return std::nullopt;
  const bool has_probe = now - probe_sent_at_ >= max_probe_interval;
  return HeartbeatPlan{has_probe, !has_probe && !is_urgent};
}

std::optional<HeartbeatPlan> HeartbeatTimer::plan_after_broadcast(Instant now) {
  broadcast_at_ = now;
  const bool has_probe = now - probe_sent_at_ >= min_probe_interval;
  if (!has_probe && now - heartbeat_sent_at_ < shared_heartbeat_interval) return std::nullopt;
  return HeartbeatPlan{has_probe};
}

bool HeartbeatTimer::is_quiet(Instant now) const {
  return now - std::max(heartbeat_sent_at_, broadcast_at_) >= shared_heartbeat_interval;
}

void HeartbeatTimer::on_sent(Instant now, Heartbeat heartbeat, HeartbeatPlan plan) {
  sent_heartbeat_ = std::move(heartbeat);
  heartbeat_sent_at_ = now;
  if (plan.has_probe) probe_sent_at_ = now;
}

}  // namespace tuvalo::consensus
