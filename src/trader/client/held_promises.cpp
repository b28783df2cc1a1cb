#include "client/held_promises.hpp"

namespace tuvalo::client {

bool HeldPromises::must_hold(protocol::ValidatorIndex sender, const Preconfirmed& promise) const {
  const auto found = open_rounds_.find(sender);
  return found == open_rounds_.end() || !found->second.has_reached(promise.message.promise.promise);
}

std::vector<std::pair<BundleNumber, PreconfirmedPtr>> HeldPromises::release_promises(protocol::ValidatorIndex sender,
                                                                                     const protocol::OpenRound& round) {
  open_rounds_[sender] = round;
  std::vector<std::pair<BundleNumber, PreconfirmedPtr>> released;
  for (const auto& [key, promise] : promises_) {
    const bool is_released = !released.empty() && released.back().first == key.first;
    if (!is_released && !must_hold(key.second, *promise)) released.emplace_back(key.first, promise);
  }
  for (const auto& [number, promise] : released) take_promise(number);
  return released;
}

PreconfirmedPtr HeldPromises::take_promise(BundleNumber number) {
  PreconfirmedPtr promise;
  for (auto entry = promises_.lower_bound({number, 0}); entry != promises_.end() && entry->first.first == number;
       entry = promises_.erase(entry)) {
    promise = std::move(entry->second);
  }
  return promise;
}

}  // namespace tuvalo::client
