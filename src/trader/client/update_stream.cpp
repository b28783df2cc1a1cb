#include "client/update_stream.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::client {

// Later ones are fetched again.
constexpr size_t max_kept_update_count = 64;

bool UpdateStream::accept(const protocol::ResultHeader& header, const protocol::AccountUpdate& update) {
  if (update.is_registered) registered_height_ = std::min(registered_height_, update.height);
  if (update.previous_height == protocol::Height(0)) add_unregistered_height(update.height);
  if (update.height <= delivered_height_) return false;
  if (update.previous_height <= delivered_height_) {
    delivered_height_ = update.height;
    return true;
  }
  add_proven_gap(update.height);
  if (kept_.size() < max_kept_update_count || update.height < kept_.rbegin()->first)
    kept_.try_emplace(update.height, HeaderAndUpdate{header, update});
  if (kept_.size() > max_kept_update_count) kept_.erase(std::prev(kept_.end()));
  return false;
}

std::optional<HeaderAndUpdate> UpdateStream::take_next() {
  kept_.erase(kept_.begin(), kept_.upper_bound(delivered_height_));
  if (kept_.empty() || kept_.begin()->second.update.previous_height > delivered_height_) return std::nullopt;
  delivered_height_ = kept_.begin()->first;
  return std::move(kept_.extract(kept_.begin()).mapped());
}

std::set<protocol::OrderId> UpdateStream::list_kept_order_ids() const {
  std::set<protocol::OrderId> ids;
  for (const auto& [height, kept] : kept_) {
    for (const protocol::OrderOutcome& outcome : kept.update.outcomes) ids.insert(outcome.order_id);
  }
  return ids;
}

protocol::Height UpdateStream::get_gap_end(protocol::Height max_height) const {
  if (!kept_.empty()) return kept_.begin()->second.update.previous_height;
  return std::min(std::max(proven_height_, suspected_height_), max_height);
}

void UpdateStream::skip_gap(protocol::Height max_height) {
  advance(get_gap_end(max_height));
  proven_height_ = std::min(proven_height_, max_height);
  if (kept_.empty()) suspected_height_ = {};
  skipped_height_ = delivered_height_;
}

bool UpdateStream::may_have_missed(protocol::Height expiry_height) const {
  return skipped_height_ && expiry_height <= *skipped_height_ + protocol::max_expiry_blocks;
}

bool UpdateStream::may_lack_refusal(protocol::Height send_height, protocol::Height expiry_height) const {
  return unregistered_height_ && send_height < *unregistered_height_ &&
         expiry_height <= *unregistered_height_ + protocol::max_expiry_blocks;
}

}  // namespace tuvalo::client
