// Signs one promise over all the orders that arrived together, from any number of connections. It works from a
// reservation that consensus handed over beforehand, so it needs no other thread and no disk. A pure state machine.
#pragma once

#include "promises/promised_orders.hpp"

namespace tuvalo::promises {

// The right to promise for one round.
struct Reservation {
  Slot slot;
  crypto::SigningKey key;
  protocol::Height max_height{};  // of the slot's block
};

using RequesterId = uint64_t;

struct PromiseReply {
  RequesterId requester = 0;
  protocol::Preconfirmation preconfirmation;
  std::vector<crypto::PlainBundlePtr> bundles;
};

// The orders that one signature will cover. It needs nothing from its signer, so any thread may sign it.
class PromiseDraft {
 public:
  PromiseDraft(std::shared_ptr<const Reservation> reservation, uint32_t number)
      : reservation_(std::move(reservation)), number_(number) {}

  // Consecutive orders of one requester form a group.
  void add_orders(RequesterId requester, std::span<const PromisedBundle> orders);
  // Returns one reply per group.
  std::vector<PromiseReply> sign_promise(const protocol::ChainId& chain_id) &&;

 private:
  std::shared_ptr<const Reservation> reservation_;
  uint32_t number_;
  std::vector<PromiseReply> replies_;
};

class PromiseSigner {
 public:
  explicit PromiseSigner(Reservation reservation)
      : reservation_(std::make_shared<const Reservation>(std::move(reservation))) {}

  const Slot& get_slot() const { return reservation_->slot; }
  // Adds `orders`, at least one, to the draft of `shard_index`, and returns that draft if it is new. A draft takes
  // further orders until its pointer is dropped.
  std::shared_ptr<PromiseDraft> add_orders(size_t shard_index, RequesterId requester,
                                           std::vector<PromisedBundle> orders);
  // Every order added since the last call. The block of the slot must not be built before its builder has them all.
  PromisedOrders take_orders();

 private:
  std::shared_ptr<const Reservation> reservation_;
  uint32_t promise_count_ = 0;
  std::vector<std::weak_ptr<PromiseDraft>> drafts_;
  std::vector<std::vector<PromisedBundle>> requests_;
};

}  // namespace tuvalo::promises
