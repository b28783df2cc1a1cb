#include "ingress/batcher.hpp"

#include <numeric>

#include "protocol/limits.hpp"

namespace tuvalo::ingress {

// One relay forwards a whole batch to every peer, so a larger one would stall that relay in a burst.
constexpr size_t full_envelope_count = 256;
static_assert(full_envelope_count <= protocol::max_batch_envelope_count);
constexpr size_t max_batch_count_without_verdict = 2048;

SealedBatch::SealedBatch(std::vector<protocol::OrderId> order_ids, std::vector<SessionId> sessions)
    : tree_(std::move(order_ids)), sessions_(std::move(sessions)), indexes_by_session_(sessions_.size()) {
  std::iota(indexes_by_session_.begin(), indexes_by_session_.end(), 0);
  std::ranges::sort(indexes_by_session_, {}, [&](uint32_t index) { return std::pair(sessions_[index], index); });
}

std::optional<SessionId> SealedBatch::find_sender(size_t index) const {
  return index < sessions_.size() ? std::optional(sessions_[index]) : std::nullopt;
}

std::vector<SessionOrders> SealedBatch::group_by_session() const {
  std::vector<SessionOrders> groups;
  for (auto begin = indexes_by_session_.begin(); begin != indexes_by_session_.end();) {
    const SessionId session = sessions_[*begin];
    const auto end =
        std::find_if(begin, indexes_by_session_.end(), [&](uint32_t index) { return sessions_[index] != session; });
    groups.push_back({session, {begin, end}});
    begin = end;
  }
  return groups;
}

void Batcher::add(const crypto::Envelope& envelope, SessionId session) {
  open_body_.envelopes.push_back(envelope);
  open_sessions_.push_back(session);
}

bool Batcher::is_full() const { return open_sessions_.size() >= full_envelope_count; }

std::optional<Instant> Batcher::get_deadline() const {
  return open_sessions_.empty() ? std::nullopt : std::optional(next_seal_time_);
}

OutgoingBatch Batcher::seal(Instant now) {
  next_seal_time_ = now + batch_interval_;
  last_token_ = get_open_token();
  sealed_.try_emplace(last_token_, open_body_.get_order_ids(), open_sessions_);
  // The copy has the exact size, and the open batch keeps its capacity.
  OutgoingBatch batch{last_token_, open_body_};
  open_body_.envelopes.clear();
  open_sessions_.clear();
  return batch;
}

SealedBatch* Batcher::find(BatchToken token) {
  const auto found = sealed_.find(token);
  return found != sealed_.end() ? &found->second : nullptr;
}

void Batcher::erase_finished() {
  while (!sealed_.empty()) {
    const SealedBatch& oldest = sealed_.begin()->second;
    if (!oldest.is_final || (!oldest.has_verdict && sealed_.size() <= max_batch_count_without_verdict)) return;
    sealed_.erase(sealed_.begin());
  }
}

}  // namespace tuvalo::ingress
