#include "client/confirmed_snapshots.hpp"

namespace tuvalo::client {

using protocol::AccountDetail;
using protocol::get_snapshot_height;

constexpr size_t max_entry_count = 256;

void ConfirmedSnapshots::add_snapshot(const Subject& subject, AccountDetail detail,
                                      const protocol::Snapshot& snapshot) {
  Entry& entry = entries_[subject];
  if (std::pair(get_snapshot_height(snapshot), detail) >= std::pair(get_snapshot_height(entry.snapshot), entry.detail))
    entry = {detail, snapshot};
  if (entries_.size() <= max_entry_count) return;
  entries_.erase(std::ranges::min_element(
      entries_, {}, [](const auto& other) { return get_snapshot_height(other.second.snapshot); }));
}

std::optional<protocol::Snapshot> ConfirmedSnapshots::find_snapshot(const Subject& subject, AccountDetail detail,
                                                                    protocol::Height update_height,
                                                                    protocol::Height price_height) const {
  const auto found = entries_.find(subject);
  if (found == entries_.end() || found->second.detail < detail) return std::nullopt;
  const protocol::Snapshot& snapshot = found->second.snapshot;
  const auto* account = std::get_if<protocol::AccountSnapshot>(&snapshot);
  const bool has_prices = account == nullptr || !account->view.positions.empty();
  const protocol::Height height = get_snapshot_height(snapshot);
  if (height < update_height || (has_prices && height < price_height)) return std::nullopt;
  if (account == nullptr || detail == AccountDetail::with_open_orders) return snapshot;
  protocol::AccountSnapshot summary{height, account->view};
  summary.view.open_orders.clear();
  return summary;
}

}  // namespace tuvalo::client
