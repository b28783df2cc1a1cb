// The promises of bundles that are pre-confirmed but not sequenced: an earlier leader still takes orders, which would
// execute first. A pure state machine.
#pragma once

#include <map>

#include "client/order_queue.hpp"

namespace tuvalo::client {

class HeldPromises {
 public:
  // A validator's word counts only for the promises that it has sent, so a faulty one releases no other.
  bool must_hold(protocol::ValidatorIndex sender, const Preconfirmed& promise) const;
  // Keeps the first promise of each sender for a bundle.
  void add_promise(BundleNumber number, protocol::ValidatorIndex sender, const PreconfirmedPtr& promise) {
    promises_.try_emplace({number, sender}, promise);
  }
  // Returns one promise for each bundle that it releases, and forgets those bundles.
  std::vector<std::pair<BundleNumber, PreconfirmedPtr>> release_promises(protocol::ValidatorIndex sender,
                                                                         const protocol::OpenRound& round);
  // Forgets the bundle. Returns one of its promises, or null.
  PreconfirmedPtr take_promise(BundleNumber number);
  bool is_empty() const { return promises_.empty(); }

 private:
  std::map<protocol::ValidatorIndex, protocol::OpenRound> open_rounds_;
  std::map<std::pair<BundleNumber, protocol::ValidatorIndex>, PreconfirmedPtr> promises_;
};

}  // namespace tuvalo::client
