#include "ingress/batcher.hpp"

#include <numeric>

#include "protocol/limits.hpp"

namespace tuvalo::ingress {

// One relay forwards a whole batch to every peer, so a larger one would stall that relay in a burst.
constexpr size_t full_order_count = 256;
static_assert(full_order_count <= protocol::max_batch_order_count);
constexpr size_t max_batch_count_without_verdict = 2048;
// A batch covers two thirds of the time to the cutoff, so at most four batch intervals.
constexpr int max_lookahead_interval_count = 6;

SealedBatch::SealedBatch(std::vector<protocol::OrderId> order_ids, std::vector<SessionId> sessions)
    : order_ids_(std::move(order_ids)), sessions_(std::move(sessions)), indexes_by_session_(sessions_.size()) {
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

void Batcher::add(const crypto::PlainOrder& order, SessionId session) {
  open_orders_.push_back(order);
  open_sessions_.push_back(session);
}

bool Batcher::is_full() const { return open_sessions_.size() >= full_order_count; }

std::optional<Instant> Batcher::get_deadline() const {
  if (open_sessions_.empty()) return std::nullopt;
  Instant deadline = cutoff_time_;
  if (cutoff_time_ <= seal_time_) {
    deadline = seal_time_ + batch_interval_;
  } else if (cutoff_time_ > seal_time_ + 2 * batch_interval_) {
    const Instant horizon = std::min(cutoff_time_, seal_time_ + max_lookahead_interval_count * batch_interval_);
    deadline = seal_time_ + (horizon - seal_time_) * 2 / 3;
  }
  return std::max(deadline, seal_time_ + min_interval_);
}

OutgoingBatch Batcher::seal(Instant now, const execution::EpochKey& key) {
  seal_time_ = now;
  last_token_ = get_open_token();
  std::vector<protocol::OrderId> order_ids;
  order_ids.reserve(open_orders_.size());
  for (const crypto::PlainOrder& order : open_orders_) order_ids.push_back(order.fingerprint.commitment);
  sealed_.try_emplace(last_token_, std::move(order_ids), open_sessions_);
  OutgoingBatch batch{last_token_, key.seal_batch(open_orders_)};
  open_orders_.clear();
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
