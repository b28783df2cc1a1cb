// What the thread that signs promises and the thread that builds blocks tell each other.
#pragma once

#include "promises/entry_tag.hpp"
#include "protocol/bundle.hpp"
#include "protocol/promise.hpp"
#include "util/time.hpp"

namespace tuvalo::promises {

struct Slot {
  protocol::Epoch epoch;
  protocol::Round round;
  auto operator<=>(const Slot&) const = default;
};

inline Slot get_slot(const protocol::Preconfirmation& preconfirmation) {
  return {preconfirmation.promise.promise.epoch, preconfirmation.promise.promise.round};
}

// Whose credit a promise takes: the trader's account, or that of the consensus key of an ingress that asks for it.
using PayerId = protocol::AccountId;

struct PromisedBundle {
  crypto::PlainBundlePtr plain;
  PayerId payer{};
  Instant arrival_time;
  EntryTag tag = compute_entry_tag(crypto::make_entry(*plain), plain->bundle.slots);

  int64_t get_order_count() const { return static_cast<int64_t>(plain->get_slot_count()); }
};

struct PromisedOrders {
  Slot slot;
  // One non-empty element per request, oldest first, so that no bundle is copied under the ingress's lock.
  std::vector<std::vector<PromisedBundle>> requests;
};

// Promised orders that are now in a lane.
struct CreditReturn {
  PayerId payer{};
  int64_t order_count = 0;
  bool is_carried = false;  // in the leader's own, because no other delivered them
};

}  // namespace tuvalo::promises
