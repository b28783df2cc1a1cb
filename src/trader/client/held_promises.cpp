#include "client/held_promises.hpp"

namespace tuvalo::client {

bool HeldPromises::must_hold(BundleNumber number, protocol::ValidatorIndex sender, const Preconfirmed& promise) const {
  const protocol::Promise& terms = promise.message.promise.promise;
  const auto found = open_rounds_.find(sender);
  return found == open_rounds_.end() || !found->second.has_reached(terms) || !is_gap_free_(number, terms);
}

std::vector<std::pair<BundleNumber, PreconfirmedPtr>> HeldPromises::release_promises() {
  std::vector<std::pair<BundleNumber, PreconfirmedPtr>> released;
  for (const auto& [key, promise] : promises_) {
    const bool is_released = !released.empty() && released.back().first == key.first;
    if (!is_released && !must_hold(key.first, key.second, *promise)) released.emplace_back(key.first, promise);
  }
  for (const auto& [number, promise] : released) remove_bundle(number);
  return released;
}

PreconfirmedPtr HeldPromises::find_promise(BundleNumber number) const {
  const auto entry = promises_.lower_bound({number, 0});
  return entry != promises_.end() && entry->first.first == number ? entry->second : nullptr;
}

void HeldPromises::remove_bundle(BundleNumber number) {
  auto entry = promises_.lower_bound({number, 0});
  while (entry != promises_.end() && entry->first.first == number) entry = promises_.erase(entry);
}

}  // namespace tuvalo::client
