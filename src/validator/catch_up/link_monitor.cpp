#include "catch_up/link_monitor.hpp"

#include <algorithm>

namespace tuvalo::catch_up {

using protocol::ValidatorIndex;

// Covers the gap between the reports of two slow frames, and a retransmission.
constexpr Duration progress_timeout = 1s;
// Covers the interval between two echoes.
constexpr Duration max_usual_lag = 250ms;
// A peer may read its disk before it replies.
constexpr Duration service_allowance = 100ms;

Duration LinkMonitor::Link::get_frame_duration(Instant now) const {
  const Duration duration = std::max(frame_age, previous_frame_age);
  return now < partial_frame_time + progress_timeout + 2 * duration ? duration : Duration();
}

Duration LinkMonitor::Link::get_lag(Instant now) const {
  const Instant progress_time = std::max(frame_time, partial_frame_time);
  if (!echo_time || now >= progress_time + progress_timeout) return {};
  return progress_time - *echo_time > max_usual_lag ? progress_time - *echo_time : Duration();
}

const LinkMonitor::Link& LinkMonitor::find_link(ValidatorIndex peer) const {
  static const Link unknown;
  const auto found = links_.find(peer);
  return found != links_.end() ? found->second : unknown;
}

void LinkMonitor::on_partial_frame(Instant now, ValidatorIndex peer, Duration frame_age) {
  Link& link = links_[peer];
  if (frame_age <= link.frame_age) link.previous_frame_age = std::min(link.frame_age, link.get_frame_duration(now));
  link.frame_age = frame_age;
  link.partial_frame_time = now;
}

void LinkMonitor::on_echo(ValidatorIndex peer, Instant echo_time) {
  std::optional<Instant>& latest = links_[peer].echo_time;
  latest = std::max(latest.value_or(echo_time), echo_time);
}

bool LinkMonitor::is_frame_slow(ValidatorIndex peer, Instant now) const {
  return now < find_link(peer).partial_frame_time + progress_timeout;
}

bool LinkMonitor::may_be_arriving(ValidatorIndex peer, Instant request_time, Instant now) const {
  const Link& link = find_link(peer);
  if (!link.echo_time) return is_frame_slow(peer, now);
  return link.get_lag(now) > 0us && *link.echo_time < request_time + service_allowance;
}

Duration LinkMonitor::estimate_reply_delay(ValidatorIndex peer, size_t request_count, Instant now) const {
  const Link& link = find_link(peer);
  return link.echo_time ? link.get_lag(now) : link.get_frame_duration(now) * static_cast<int64_t>(request_count + 1);
}

}  // namespace tuvalo::catch_up
