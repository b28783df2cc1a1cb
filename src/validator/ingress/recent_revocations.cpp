#include "ingress/recent_revocations.hpp"

namespace tuvalo::ingress {

using protocol::Height;

constexpr uint64_t retention_blocks = 40;

void RecentRevocations::add_block(Height height, std::span<const execution::RevokedKey> keys) {
  if (std::exchange(last_height_, height) + 1 != height) unknown_height_ = height - 1;
  for (; !revocations_.empty() && revocations_.front().first + retention_blocks < height; revocations_.pop_front()) {
    const auto& [revocation_height, account] = revocations_.front();
    unknown_height_ = std::max(unknown_height_, revocation_height);
    if (latest_heights_.at(account) == revocation_height) latest_heights_.erase(account);
  }
  for (const execution::RevokedKey& key : keys) {
    if (std::exchange(latest_heights_[key.account], height) != height) revocations_.emplace_back(height, key.account);
  }
}

bool RecentRevocations::may_have_revoked_after(const protocol::AccountId& account, Height height) const {
  const auto found = latest_heights_.find(account);
  return unknown_height_ > height || (found != latest_heights_.end() && found->second > height);
}

}  // namespace tuvalo::ingress
