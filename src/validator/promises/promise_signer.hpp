// Signs one promise over all the orders that arrived together, from any number of connections. It works from a
// reservation that consensus handed over beforehand, so it needs no other thread and no disk. A pure state machine.
#pragma once

#include "promises/promised_orders.hpp"

namespace tuvalo::promises {

// The right to promise for one round.
struct Reservation {
  Slot slot;
  crypto::SigningKey key;
};

using RequesterId = uint64_t;

struct PromiseReply {
  RequesterId requester = 0;
  protocol::Preconfirmation preconfirmation;
};

class PromiseSigner {
 public:
  PromiseSigner(const protocol::ChainId& chain_id, Reservation reservation)
      : chain_id_(chain_id), reservation_(std::move(reservation)) {}

  const Slot& get_slot() const { return reservation_.slot; }
  // Consecutive orders of one requester form a group.
  void add_order(RequesterId requester, const PromisedOrder& order);
  // Returns one reply per group added since the last call.
  std::vector<PromiseReply> sign_promise();
  // Every order added since the last call. The block of the slot must not be built before its builder has them all.
  PromisedOrders take_orders();

 private:
  protocol::ChainId chain_id_;
  Reservation reservation_;
  uint32_t promise_count_ = 0;
  std::vector<PromiseReply> unsigned_replies_;
  std::vector<PromisedOrder> orders_;
};

}  // namespace tuvalo::promises
