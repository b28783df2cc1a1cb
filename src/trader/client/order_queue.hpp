// A client's orders from submission to their end, by bundle, in the order submitted. A pure state machine.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "client/events.hpp"
#include "protocol/promise_router.hpp"

namespace tuvalo::client {

// An account's position in its client.
using AccountIndex = uint32_t;
// Counts a client's bundles from 0.
using BundleNumber = uint64_t;

struct Order {
  protocol::OrderId id{};
  uint64_t tag = 0;
  bool is_named_cancel = false;
  bool is_resolved = false;
};

// A bundle is sent, promised and refused whole. Its orders can end at different heights.
struct Bundle {
  AccountIndex account = 0;
  protocol::Height expiry_height{};
  uint64_t stream_id = 0;
  uint64_t first_sequence = 0;  // Zero unless it is in this client's stream for the account.
  uint64_t first_awaited = 0;   // The lowest sequence that it waits for. Zero if it waits for none.
  boost::container::small_vector<Order, 1> orders{};
  std::shared_ptr<crypto::ProvenBundle> contents{};  // Null for an AwaitedAction. It has proofs once it has left.
  // A Register or a resumed bundle. No stream orders it before the account's next actions, so those are held back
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
  bool is_sequenced = false;  // Otherwise HeldPromises has the promise of a pre-confirmed bundle.
  bool is_refused = false;
  bool has_outcome = false;  // One of its orders was saved, so a final block carries it.
  protocol::Epoch key_epoch{};
  Instant send_time{};
  protocol::Height first_send_height{};    // No block up to it holds the bundle. Zero for a resumed one.
  crypto::WitnessDigest witness_digest{};  // Set once it has left.

  // OrderQueue sets these three.
  BundleNumber number = 0;
  uint64_t first_order_number = 0;
  size_t unresolved_count = 0;

  uint64_t get_sequence(size_t order_index) const { return first_sequence != 0 ? first_sequence + order_index : 0; }
  // Whether sending it, again if need be, can still make it execute.
  bool is_sendable(protocol::Height height) const {
    return unresolved_count > 0 && !is_refused && !is_held && !has_outcome && expiry_height > height;
  }
};

// Only erase_resolved_bundles() invalidates a reference to a bundle, so a listener may submit during a loop over one.
class OrderQueue {
 public:
  struct Position {
    Bundle* bundle = nullptr;
    size_t order_index = 0;
  };

  // Requires an unresolved order in `bundle`. Returns false if an unresolved bundle has one of its ids, or by a chance
  // of 2^-64 for each, the first eight bytes of one.
  bool add(Bundle bundle);
  // The bundle is null unless the order is unresolved.
  Position find_order(const protocol::OrderId& id);
  // Both return null unless the bundle has an unresolved order. Its id is that of its first order.
  Bundle* find_bundle(const protocol::OrderId& id);
  Bundle* find_bundle(BundleNumber number);
  void resolve_order(Bundle& bundle, size_t order_index);
  void erase_resolved_bundles();

  BundleNumber get_begin() const { return first_unresolved_; }
  BundleNumber get_end() const { return first_stored_ + bundles_.size(); }
  // The orders of the bundles from `number` on, resolved or not.
  size_t count_orders_from(BundleNumber number) const;
  size_t get_unsent_count() const { return count_orders_from(first_unsent_); }
  size_t get_unresolved_count() const { return unresolved_count_; }

  // The next bundle to send on the current connection. Null if there is none, or if it is not signed yet.
  Bundle* find_next_to_send(protocol::Height height);
  // For the bundle that find_next_to_send() returned.
  void mark_sent(protocol::Epoch key_epoch, Instant now);
  // Sends every unresolved bundle from `number` on again.
  void rewind(BundleNumber number);
  void record_move();
  // Sends the bundles again that were last sent before record_move().
  void resend_old_bundles(bool includes_preconfirmed);
  // Makes the bundles sendable whose barriers are resolved, or have expired by `height`.
  void release_held_bundles(protocol::Height height);

  // Each mark_sent() takes the next send number. Held and repeated bundles make these differ from bundle numbers.
  uint64_t get_send_end() const { return send_begin_ + sent_numbers_.size(); }
  // Null unless that bundle was sent and has neither pre-confirmation nor refusal.
  Bundle* find_unanswered(uint64_t send_number, protocol::Height height);
  std::optional<protocol::PromiseRouter::UnansweredOrder> find_oldest_unanswered(protocol::Height height);

 private:
  Bundle& get_bundle(BundleNumber number) { return bundles_[number - first_stored_]; }
  Position find_position(const protocol::OrderId& id);
  void erase_ids(std::span<const Order> orders);
  // Call it for the bundles in sequence. Returns whether `bundle` must be held.
  bool apply_barriers(const Bundle& bundle);

  std::deque<Bundle> bundles_;
  // The stream id of each account's first barrier that can still execute.
  boost::unordered_flat_map<AccountIndex, uint64_t> barriers_;
  // Each order of an unresolved bundle, as bundle number * max_bundle_slot_count + order index. The key is the first
  // eight bytes of its id, which keeps the table small enough for the cache.
  boost::unordered_flat_map<uint64_t, uint64_t> positions_;
  BundleNumber first_stored_ = 0;
  BundleNumber first_unresolved_ = 0;
  BundleNumber first_unsent_ = 0;
  uint64_t added_order_count_ = 0;
  size_t unresolved_count_ = 0;
  std::deque<BundleNumber> sent_numbers_;
  uint64_t send_begin_ = 0;
};

}  // namespace tuvalo::client
