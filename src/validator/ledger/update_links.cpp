#include "ledger/update_links.hpp"

namespace tuvalo::ledger {

constexpr size_t max_link_count = 1 << 16;
constexpr size_t max_account_count = 256;

void UpdateLinks::add_previous_height(protocol::Height height) {
  heights.push_front(height);
  if (heights.size() > max_link_count) heights.pop_back();
}

UpdateLinksPtr UpdateLinkCache::find_links(const protocol::AccountId& account) const {
  const auto found = entries_.find(account);
  return found != entries_.end() ? found->second.links : nullptr;
}

void UpdateLinkCache::put_links(const protocol::AccountId& account, UpdateLinksPtr links) {
  entries_[account] = {std::move(links), ++put_count_};
  if (entries_.size() <= max_account_count) return;
  entries_.erase(std::ranges::min_element(entries_, {}, [](const auto& entry) { return entry.second.put_number; }));
}

}  // namespace tuvalo::ledger
