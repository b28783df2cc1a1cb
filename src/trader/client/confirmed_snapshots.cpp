#include "client/confirmed_snapshots.hpp"

namespace tuvalo::client {

using protocol::AccountDetail;
using protocol::AccountSnapshot;

constexpr size_t max_entry_count = 256;

void ConfirmedSnapshots::add_snapshot(const protocol::AccountId& account, AccountDetail detail,
                                      const AccountSnapshot& snapshot) {
  Entry& entry = entries_[account];
  if (std::pair(snapshot.height, detail) >= std::pair(entry.snapshot.height, entry.detail)) entry = {detail, snapshot};
  if (entries_.size() <= max_entry_count) return;
  entries_.erase(
      std::ranges::min_element(entries_, {}, [](const auto& other) { return other.second.snapshot.height; }));
}

const AccountSnapshot* ConfirmedSnapshots::find_snapshot(const protocol::AccountId& account, AccountDetail detail,
                                                         protocol::Height update_height,
                                                         protocol::Height price_height) const {
  const auto found = entries_.find(account);
  if (found == entries_.end() || found->second.detail < detail) return nullptr;
  const AccountSnapshot& snapshot = found->second.snapshot;
  const bool has_old_prices = !snapshot.view.positions.empty() && snapshot.height < price_height;
  return snapshot.height < update_height || has_old_prices ? nullptr : &snapshot;
}

}  // namespace tuvalo::client
