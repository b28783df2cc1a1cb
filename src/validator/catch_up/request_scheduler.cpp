#include "catch_up/request_scheduler.hpp"

#include <algorithm>

namespace tuvalo::catch_up {

using protocol::ValidatorIndex;

constexpr Duration unavailable_backoff = 50ms;
constexpr Duration min_failure_backoff = 500ms;
constexpr Duration max_failure_backoff = 8s;

std::vector<ScheduledRequest> RequestScheduler::schedule(std::span<const uint64_t> items,
                                                         std::span<const ValidatorIndex> peers,
                                                         const PeerFilter& has_item, Instant now) {
  expire_requests(now);
  std::vector<ScheduledRequest> requests;
  if (items.empty()) return requests;

  struct Candidate {
    ValidatorIndex peer;
    Duration latency;
    size_t request_count;
    Duration get_completion_time() const { return latency * (request_count + 1); }
  };
  std::vector<Candidate> candidates;
  for (const ValidatorIndex peer : peers) {
    if (is_usable(peer, now)) candidates.push_back({peer, peers_[peer].latency, count_requests(peer)});
  }
  for (const uint64_t item : items) {
    std::erase_if(candidates,
                  [&](const Candidate& candidate) { return candidate.request_count >= limits_.max_requests_per_peer; });
    if (candidates.empty()) break;
    if (!needs_request(item, now)) continue;
    Candidate* best = nullptr;
    for (Candidate& candidate : candidates) {
      if (best != nullptr && candidate.get_completion_time() >= best->get_completion_time()) continue;
      if (has_item(candidate.peer, item) && !is_pending({candidate.peer, item})) best = &candidate;
    }
    if (best == nullptr) continue;
    ++best->request_count;
    requests.push_back({best->peer, item});
    pending_.push_back({requests.back(), now, now});
  }
  return requests;
}

bool RequestScheduler::is_pending(ScheduledRequest request) const {
  return std::ranges::find(pending_, request, &PendingRequest::request) != pending_.end();
}

bool RequestScheduler::is_usable(ValidatorIndex peer, Instant now) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() || found->second.usable_at <= now;
}

void RequestScheduler::cancel_requests(uint64_t item) {
  std::erase_if(pending_, [item](const PendingRequest& pending) { return pending.request.item == item; });
}

void RequestScheduler::record_progress(ScheduledRequest request, Instant now) {
  const auto found = std::ranges::find(pending_, request, &PendingRequest::request);
  if (found != pending_.end()) found->continued_at = now;
}

void RequestScheduler::finish(ScheduledRequest request, RequestOutcome outcome, Instant now) {
  const auto found = std::ranges::find(pending_, request, &PendingRequest::request);
  if (found == pending_.end()) return;
  const Duration elapsed = now - found->sent_at;
  const Instant continued_at = found->continued_at;
  pending_.erase(found);
  // A peer answers in order, so its earlier requests or their replies were lost.
  std::erase_if(pending_, [&](const PendingRequest& pending) {
    return pending.request.peer == request.peer && pending.continued_at < continued_at;
  });

  Peer& peer = peers_[request.peer];
  if (outcome == RequestOutcome::succeeded) {
    peer.latency = std::max<Duration>((3 * peer.latency + elapsed) / 4, 100us);
    peer.backoff /= 2;
  } else if (outcome == RequestOutcome::unavailable) {
    // Raising the estimate keeps a peer that refuses quickly from being the first choice for ever.
    peer.latency = std::min(2 * peer.latency, limits_.max_timeout);
    peer.usable_at = std::max(peer.usable_at, now + unavailable_backoff);
  } else {
    penalize(request.peer, now);
  }
}

void RequestScheduler::penalize(ValidatorIndex peer_index, Instant now) {
  Peer& peer = peers_[peer_index];
  peer.latency = limits_.max_timeout;
  // Requests that fail together count once.
  if (peer.usable_at > now + unavailable_backoff) return;
  peer.backoff = std::clamp(2 * peer.backoff, min_failure_backoff, max_failure_backoff);
  peer.usable_at = now + peer.backoff;
}

void RequestScheduler::expire_requests(Instant now) {
  std::erase_if(pending_, [&](const PendingRequest& pending) {
    Duration& latency = peers_[pending.request.peer].latency;
    if (now - pending.continued_at <
        2 * network_delay_ + std::clamp(10 * latency, limits_.min_timeout, limits_.max_timeout))
      return false;
    latency = std::max(latency, (now - pending.continued_at) / 5);
    return true;
  });
}

bool RequestScheduler::needs_request(uint64_t item, Instant now) const {
  // The delay doubles with each pending copy, so that a slow link of our own is not filled with duplicates.
  Duration delay = limits_.hedge_delay + 2 * network_delay_;
  for (const PendingRequest& pending : pending_) {
    if (pending.request.item != item) continue;
    if (now - pending.sent_at < delay) return false;
    delay *= 2;
  }
  return true;
}

size_t RequestScheduler::count_requests(ValidatorIndex peer) const {
  return std::ranges::count_if(pending_, [&](const PendingRequest& pending) { return pending.request.peer == peer; });
}

}  // namespace tuvalo::catch_up
