#include "catch_up/request_scheduler.hpp"

#include <algorithm>

namespace tuvalo::catch_up {

using protocol::ValidatorIndex;

constexpr Duration unavailable_backoff = 50ms;
constexpr Duration min_failure_backoff = 500ms;
constexpr Duration max_failure_backoff = 8s;
constexpr Duration max_hedge_delay = 30s;

std::vector<ScheduledRequest> RequestScheduler::schedule(std::span<const uint64_t> items,
                                                         std::span<const ValidatorIndex> peers,
                                                         const PeerFilter& has_item, Instant now,
                                                         const LinkMonitor& links) {
  expire_requests(now, links);
  std::erase_if(overdue_, [&](ScheduledRequest request) { return !std::ranges::binary_search(items, request.item); });
  std::vector<ScheduledRequest> requests;
  if (items.empty()) return requests;

  struct Candidate {
    ValidatorIndex peer;
    Duration latency;
    size_t request_count;
    Duration link_delay;
    Duration get_completion_time() const { return std::max<Duration>(latency * (request_count + 1), link_delay); }
  };
  std::vector<Candidate> candidates;
  for (const ValidatorIndex peer : peers) {
    if (!is_usable(peer, now)) continue;
    const size_t request_count = count_requests(peer);
    candidates.push_back(
        {peer, peers_[peer].latency, request_count, links.estimate_reply_delay(peer, request_count, now)});
  }
  for (const uint64_t item : items) {
    std::erase_if(candidates,
                  [&](const Candidate& candidate) { return candidate.request_count >= limits_.max_requests_per_peer; });
    if (candidates.empty()) break;
    const std::optional<Duration> wait = find_due_wait(item, now);
    if (!wait) continue;
    Candidate* best = nullptr;
    for (Candidate& candidate : candidates) {
      if (best != nullptr && candidate.get_completion_time() >= best->get_completion_time()) continue;
      // If this validator's own link is the slow one, an earlier copy would only delay the first.
      if (*wait < 2 * candidate.link_delay) continue;
      if (has_item(candidate.peer, item) && !is_pending({candidate.peer, item})) best = &candidate;
    }
    if (best == nullptr) continue;
    best->link_delay = links.estimate_reply_delay(best->peer, ++best->request_count, now);
    requests.push_back({best->peer, item});
    pending_.push_back({requests.back(), now, now, links.may_be_arriving(best->peer, now, now)});
  }
  return requests;
}

bool RequestScheduler::is_pending(ScheduledRequest request) const {
  return std::ranges::find(pending_, request, &PendingRequest::request) != pending_.end();
}

bool RequestScheduler::has_requests(uint64_t item) const {
  return std::ranges::any_of(pending_, [item](const PendingRequest& pending) { return pending.request.item == item; });
}

bool RequestScheduler::is_usable(ValidatorIndex peer, Instant now) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() || found->second.usable_at <= now;
}

void RequestScheduler::cancel_requests(uint64_t item) {
  std::erase_if(pending_,
                [item](const PendingRequest& pending) { return pending.request.item == item && !pending.is_arriving; });
  std::erase_if(overdue_, [item](ScheduledRequest request) { return request.item == item; });
}

void RequestScheduler::record_progress(ScheduledRequest request, Instant now) {
  const auto found = std::ranges::find(pending_, request, &PendingRequest::request);
  peers_[request.peer].reply_time = now;
  if (found != pending_.end()) {
    found->continued_at = now;
  } else if (overdue_.contains(request)) {
    pending_.push_back({request, now, now});
  }
}

void RequestScheduler::finish(ScheduledRequest request, RequestOutcome outcome, Instant now) {
  Peer& peer = peers_[request.peer];
  peer.reply_time = now;
  const bool was_overdue = overdue_.erase(request) > 0;
  if (const auto found = std::ranges::find(pending_, request, &PendingRequest::request); found != pending_.end()) {
    const PendingRequest finished = *found;
    pending_.erase(found);
    if (outcome == RequestOutcome::succeeded)
      peer.latency = std::max<Duration>((3 * peer.latency + (now - finished.sent_at)) / 4, 100us);
    // A peer answers in order, so its earlier requests were lost, unless this is the reply to an earlier attempt.
    std::erase_if(pending_, [&](const PendingRequest& pending) {
      if (was_overdue || pending.request.peer != request.peer || pending.continued_at >= finished.continued_at)
        return false;
      overdue_.insert(pending.request);
      return true;
    });
  } else if (!was_overdue) {
    return;
  }

  if (outcome == RequestOutcome::succeeded) {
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

void RequestScheduler::expire_requests(Instant now, const LinkMonitor& links) {
  for (PendingRequest& pending : pending_)
    pending.is_arriving = links.may_be_arriving(pending.request.peer, pending.continued_at, now);
  std::erase_if(pending_, [&](const PendingRequest& pending) {
    Peer& peer = peers_[pending.request.peer];
    const Duration silence = now - std::max(pending.continued_at, peer.reply_time);
    const Duration timeout =
        2 * network_delay_ + std::clamp(10 * peer.latency, limits_.min_timeout, limits_.max_timeout);
    if (pending.is_arriving || silence < timeout) return false;
    peer.latency = std::max(peer.latency, silence / 5);
    overdue_.insert(pending.request);
    return true;
  });
}

std::optional<Duration> RequestScheduler::find_due_wait(uint64_t item, Instant now) const {
  // The delay grows with each pending copy, so that a slow link of our own is not filled with duplicates.
  Duration delay = limits_.hedge_delay + 2 * network_delay_;
  Duration wait = Duration::max();
  for (const PendingRequest& pending : pending_) {
    if (pending.request.item != item) continue;
    if (pending.is_arriving) delay *= 2;
    wait = now - pending.sent_at;
    if (wait < std::min(delay, max_hedge_delay)) return std::nullopt;
    delay = std::min(2 * delay, max_hedge_delay);
  }
  return wait;
}

size_t RequestScheduler::count_requests(ValidatorIndex peer) const {
  return std::ranges::count_if(pending_, [&](const PendingRequest& pending) { return pending.request.peer == peer; });
}

}  // namespace tuvalo::catch_up
