#include "ingress/batcher.hpp"

#include <set>

#include "protocol/limits.hpp"

namespace tuvalo::ingress {

// One relay forwards a whole batch to every peer, so a larger one would stall that relay in a burst. A bundle
// takes about as many bytes between validators as an order does, so this counts both.
constexpr size_t full_item_count = 512;
static_assert(full_item_count + crypto::max_bundle_slot_count <= protocol::max_batch_order_count);
constexpr size_t max_batch_count_without_verdict = 2048;
// A large batch covers two thirds of the time to the cutoff, so at most four batch intervals.
constexpr int max_lookahead_interval_count = 6;
// A batch costs every validator a packet, a report and a dozen table entries. With fewer orders, that exceeds what an
// early start on its bytes and checks saves (journal/decisions/block-costs.md).
constexpr size_t large_batch_order_count = 96;
constexpr Duration small_batch_interval = 24ms;

const SealedBatch::Bundle* SealedBatch::find_bundle(size_t index) const {
  const auto found = std::ranges::upper_bound(bundles_, index, {}, &Bundle::end_index);
  return found != bundles_.end() ? &*found : nullptr;
}

std::vector<SessionId> SealedBatch::list_sessions() const {
  std::set<SessionId> sessions;
  for (const Bundle& bundle : bundles_) sessions.insert(bundle.session);
  return {sessions.begin(), sessions.end()};
}

void Batcher::add(const crypto::PlainBundlePtr& plain, SessionId session) {
  open_bundles_.push_back(plain);
  open_order_count_ += plain->get_slot_count();
  open_senders_.push_back({plain->fingerprint.commitment, session, open_order_count_});
}

bool Batcher::is_full() const { return open_order_count_ + open_bundles_.size() >= full_item_count; }

void Batcher::on_cutoff_announced(Instant now) {
  if (cutoff_time_ < now - batch_interval_) cutoff_time_ = now;
}

Instant Batcher::compute_small_batch_deadline() const {
  // One more batch takes the promised orders that reached this validator after the cutoff.
  if (cutoff_time_ <= seal_time_ && seal_time_ < cutoff_time_ + batch_interval_) return seal_time_ + batch_interval_;
  const Duration interval = std::max(batch_interval_, small_batch_interval);
  return cutoff_time_ > seal_time_ && cutoff_time_ <= seal_time_ + interval * 5 / 4 ? cutoff_time_
                                                                                    : seal_time_ + interval;
}

Instant Batcher::compute_large_batch_deadline() const {
  if (cutoff_time_ <= seal_time_) return seal_time_ + batch_interval_;
  if (cutoff_time_ <= seal_time_ + 2 * batch_interval_) return cutoff_time_;
  const Instant horizon = std::min(cutoff_time_, seal_time_ + max_lookahead_interval_count * batch_interval_);
  return seal_time_ + (horizon - seal_time_) * 2 / 3;
}

std::optional<Instant> Batcher::get_deadline() const {
  if (open_bundles_.empty()) return std::nullopt;
  const bool is_large = is_rationed_ || open_order_count_ >= large_batch_order_count;
  return std::max(is_large ? compute_large_batch_deadline() : compute_small_batch_deadline(),
                  seal_time_ + min_interval_);
}

OutgoingBatch Batcher::seal(Instant now, const execution::EpochKey& key) {
  seal_time_ = now;
  last_token_ = get_open_token();
  sealed_.try_emplace(last_token_, open_senders_);
  OutgoingBatch batch{last_token_, key.seal_batch(open_bundles_)};
  open_bundles_.clear();
  open_senders_.clear();
  open_order_count_ = 0;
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
