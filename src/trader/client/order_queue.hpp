// A client's orders from submission to their end, in the order submitted. A pure state machine.
#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include <deque>

#include "client/events.hpp"
#include "protocol/promise_router.hpp"

namespace tuvalo::client {

// An account's position in its client.
using AccountIndex = uint32_t;
// Counts a client's orders from 0.
using OrderNumber = uint64_t;

struct Order {
  protocol::OrderId id{};
  uint64_t tag = 0;
  AccountIndex account = 0;
  protocol::Height expiry_height;
  uint64_t stream_id = 0;
  uint64_t sequence = 0;  // Zero unless it is in this client's stream for the account.
  bool is_named_cancel = false;
  // A Register or a resumed action. No stream orders it before the account's next actions, so those are held back
  // while it can still execute.
  bool is_barrier = false;
  bool is_held = false;
  bool is_signed = false;
  bool is_sent = false;
  bool is_on_old_connection = false;  // It was last sent before the client's latest move.
  bool has_left = false;
  // It has gone to a leader, or left twice. So a refusal does not rule out a promise.
  bool has_several_copies = false;
  bool is_preconfirmed = false;
  bool is_sequenced = false;  // Otherwise HeldPromises has the promise of a pre-confirmed order.
  bool is_refused = false;
  bool is_resolved = false;
  protocol::Epoch key_epoch;
  Instant send_time;
  protocol::Height first_send_height{};    // No block up to it holds the order. Zero for a resumed one.
  crypto::WitnessDigest witness_digest{};  // Set once it has left.
  crypto::SignedAction action;
  crypto::Proof proof{};  // Set once it has left.

  // Whether sending it, again if need be, can still make it execute.
  bool is_sendable(protocol::Height height) const {
    return !is_resolved && !is_refused && !is_held && expiry_height > height;
  }
};

// add() invalidates pointers and references to orders.
class OrderQueue {
 public:
  // Returns false if an unresolved order has the id, or by a chance of 2^-64 for each, its first eight bytes.
  bool add(const Order& order);
  // Null unless the order is unresolved.
  Order* find(const protocol::OrderId& id);
  Order* find(OrderNumber number);
  // Requires an unresolved order.
  OrderNumber get_number(const Order& order) const;
  void resolve(Order& order);

  OrderNumber get_begin() const { return begin_; }
  OrderNumber get_end() const { return begin_ + orders_.size(); }
  size_t get_unsent_count() const { return get_end() - first_unsent_; }
  size_t get_unresolved_count() const { return numbers_.size(); }

  // The next order to send on the current connection. Null if there is none, or if it is not signed yet.
  Order* find_next_to_send(protocol::Height height);
  // For the order that find_next_to_send() returned.
  void mark_sent(protocol::Epoch key_epoch, Instant now);
  // Sends every unresolved order from `number` on again.
  void rewind(OrderNumber number);
  void record_move();
  // Sends the orders again that were last sent before record_move().
  void resend_old_orders(bool includes_preconfirmed);
  // Makes the orders sendable whose barriers are resolved, or have expired by `height`.
  void release_held_orders(protocol::Height height);

  // Each mark_sent() takes the next send number. Held and repeated orders make these differ from order numbers.
  uint64_t get_send_end() const { return send_begin_ + sent_numbers_.size(); }
  // Null unless that order was sent and has neither pre-confirmation nor refusal.
  Order* find_unanswered(uint64_t send_number, protocol::Height height);
  std::optional<protocol::PromiseRouter::UnansweredOrder> find_oldest_unanswered(protocol::Height height);

 private:
  // Call it for the orders in sequence. Returns whether `order` must be held.
  bool apply_barriers(const Order& order);

  boost::circular_buffer<Order> orders_;
  // The stream id of each account's first barrier that can still execute.
  boost::unordered_flat_map<AccountIndex, uint64_t> barriers_;
  // By the first eight bytes of the id, which keeps the table small enough for the cache.
  boost::unordered_flat_map<uint64_t, OrderNumber> numbers_;
  OrderNumber begin_ = 0;
  std::deque<OrderNumber> sent_numbers_;
  uint64_t send_begin_ = 0;
  OrderNumber first_unsent_ = 0;
};

}  // namespace tuvalo::client
