// The promises of bundles that are pre-confirmed but not sequenced: an earlier leader still takes orders, which would
// execute first, or the bundle may wait in its stream. A pure state machine.
#pragma once

#include <functional>
#include <map>

#include "client/order_queue.hpp"

namespace tuvalo::client {

class HeldPromises {
 public:
  // Whether the bundle waits for no earlier action of its stream, given this promise of it.
  using GapCheck = std::function<bool(BundleNumber, const protocol::Promise&)>;

  explicit HeldPromises(GapCheck is_gap_free) : is_gap_free_(std::move(is_gap_free)) {}

  // A validator's word counts only for the promises that it has sent, so a faulty one releases no other.
  bool must_hold(BundleNumber number, protocol::ValidatorIndex sender, const Preconfirmed& promise) const;
  void set_open_round(protocol::ValidatorIndex sender, const protocol::OpenRound& round) {
    open_rounds_[sender] = round;
  }
  // Keeps the first promise of each sender for a bundle.
  void add_promise(BundleNumber number, protocol::ValidatorIndex sender, const PreconfirmedPtr& promise) {
    promises_.try_emplace({number, sender}, promise);
  }
  // Returns one promise for each bundle that need not be held any more, and removes those bundles.
  std::vector<std::pair<BundleNumber, PreconfirmedPtr>> release_promises();
  // Returns one of the bundle's promises, or null.
  PreconfirmedPtr find_promise(BundleNumber number) const;
  void remove_bundle(BundleNumber number);
  bool is_empty() const { return promises_.empty(); }

 private:
  GapCheck is_gap_free_;
  std::map<protocol::ValidatorIndex, protocol::OpenRound> open_rounds_;
  std::map<std::pair<BundleNumber, protocol::ValidatorIndex>, PreconfirmedPtr> promises_;
};

}  // namespace tuvalo::client
