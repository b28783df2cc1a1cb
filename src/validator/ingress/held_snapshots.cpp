#include "ingress/held_snapshots.hpp"

namespace tuvalo::ingress {

void HeldSnapshots::add_snapshot(const Key& key, protocol::AccountSnapshot snapshot, size_t byte_count, Instant now) {
  const auto [position, is_new] = index_.try_emplace(key);
  if (is_new) {
    byte_count_ += byte_count;
    position->second = entries_.insert(entries_.end(), {key, std::move(snapshot), byte_count});
  } else {
    entries_.splice(entries_.end(), entries_, position->second);
  }
  entries_.back().expiry_time = now + lifetime;
  ++entries_.back().unclaimed_count;
  remove_old_snapshots(now);
}

const protocol::AccountSnapshot* HeldSnapshots::claim_snapshot(const Key& key) {
  const auto found = index_.find(key);
  if (found == index_.end() || found->second->unclaimed_count == 0) return nullptr;
  --found->second->unclaimed_count;
  return &found->second->snapshot;
}

void HeldSnapshots::remove_old_snapshots(Instant now) {
  while (!entries_.empty() && (byte_count_ > max_byte_count || now >= entries_.front().expiry_time)) {
    byte_count_ -= entries_.front().byte_count;
    index_.erase(entries_.front().key);
    entries_.pop_front();
  }
}

}  // namespace tuvalo::ingress
