#include "catch_up/digest_requests.hpp"

#include <algorithm>
#include <optional>
#include <utility>

namespace tuvalo::catch_up {

using protocol::Hash;
using protocol::ValidatorIndex;

void DigestRequests::add_item(const Hash& digest) {
  const auto [entry, is_new] = item_numbers_.try_emplace(digest, next_item_number_);
  if (is_new) items_.emplace(next_item_number_++, Item{digest});
  items_.at(entry->second).is_removed = false;
}

void DigestRequests::remove_item(const Hash& digest) {
  const auto found = item_numbers_.find(digest);
  if (found == item_numbers_.end()) return;
  const uint64_t number = found->second;
  scheduler_.cancel_requests(number);
  if (scheduler_.has_requests(number)) {
    Item& item = items_.at(number);
    item.is_removed = true;
    std::erase_if(item.attempt_counts,
                  [&](const auto& entry) { return !scheduler_.is_pending({entry.first, number}); });
    return;
  }
  items_.erase(number);
  item_numbers_.erase(found);
}

// The peers with the fewest attempts, of the first tier that has one.
std::vector<ValidatorIndex> DigestRequests::Item::choose_sources(const SourceTiers& tiers) const {
  std::vector<ValidatorIndex> sources;
  std::pair<size_t, size_t> lowest_cost{SIZE_MAX, 0};
  for (size_t tier = 0; tier < tiers.size(); ++tier) {
    for (const ValidatorIndex peer : tiers[tier]) {
      const auto found = attempt_counts.find(peer);
      const std::pair cost{found != attempt_counts.end() ? found->second : 0, tier};
      if (cost > lowest_cost) continue;
      if (cost < std::exchange(lowest_cost, cost)) sources.clear();
      sources.push_back(peer);
    }
  }
  return sources;
}

// A preferred peer that never answers has no room for another request, and must not keep the item from the others.
std::vector<ValidatorIndex> DigestRequests::find_sources(const Item& item, const SourceLister& list_sources,
                                                         std::vector<ValidatorIndex>& peers) const {
  SourceTiers tiers = list_sources(item.digest);
  while (true) {
    for (auto& tier : tiers)
      std::erase_if(tier, [&](ValidatorIndex source) { return std::ranges::count(peers, source) == 0; });
    std::vector<ValidatorIndex> sources = item.choose_sources(tiers);
    if (sources.empty() || scheduler_.has_room(sources.front())) return sources;
    std::erase(peers, sources.front());
  }
}

DigestRequests::DigestsByPeer DigestRequests::schedule_requests(std::span<const ValidatorIndex> all_peers,
                                                                const SourceLister& list_sources, Instant now) {
  std::vector<ValidatorIndex> peers(all_peers.begin(), all_peers.end());
  std::erase_if(peers, [&](ValidatorIndex peer) { return !scheduler_.is_usable(peer, now); });
  std::vector<uint64_t> numbers;
  numbers.reserve(items_.size());
  std::erase_if(items_, [&](const auto& entry) {
    const auto& [number, item] = entry;
    if (!item.is_removed) numbers.push_back(number);
    return item.is_removed && !scheduler_.has_requests(number) && item_numbers_.erase(item.digest) > 0;
  });
  std::optional<uint64_t> listed_number;
  std::vector<ValidatorIndex> sources;
  const auto is_source = [&](ValidatorIndex peer, uint64_t number) {
    if (std::exchange(listed_number, number) != number) sources = find_sources(items_.at(number), list_sources, peers);
    return std::ranges::count(sources, peer) > 0;
  };
  DigestsByPeer requests;
  for (const auto [peer, number] : scheduler_.schedule(numbers, peers, is_source, now, links_)) {
    Item& item = items_.at(number);
    ++item.attempt_counts[peer];
    ++request_count_;
    requests[peer].push_back(item.digest);
  }
  return requests;
}

bool DigestRequests::was_asked(ValidatorIndex peer, const Hash& digest) const {
  const auto found = item_numbers_.find(digest);
  return found != item_numbers_.end() && items_.at(found->second).attempt_counts.contains(peer);
}

void DigestRequests::finish_request(ValidatorIndex peer, const Hash& digest, RequestOutcome outcome, Instant now) {
  const auto found = item_numbers_.find(digest);
  scheduler_.finish({peer, found != item_numbers_.end() ? found->second : next_item_number_}, outcome, now);
}

}  // namespace tuvalo::catch_up
