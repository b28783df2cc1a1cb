// Asks the leaders for promises on behalf of light clients, as a direct client does for itself, and gives each client
// its own part of the first reply. While that reply's slot is not open, it also passes on one for an earlier slot.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "ingress/batcher.hpp"
#include "ingress/leader_connections.hpp"
#include "promises/promised_orders.hpp"
#include "protocol/promise_router.hpp"

namespace tuvalo::ingress {

class PromiseForwarder {
 public:
  struct Handlers {
    // This validator is the leader to ask. Returns false if it declines.
    std::function<bool(const crypto::PlainBundlePtr& plain)> promise_locally;
    std::function<void(SessionId session, protocol::Preconfirmation preconfirmation, size_t order_count)>
        on_preconfirmed;
  };

  PromiseForwarder(net::Loop& loop, const Clock& clock, const net::IdentityIssuer& issuer, Handlers handlers);

  void set_view(const LeaderView& view, const protocol::LeaderSchedule& schedule);
  // Without hedging, each order goes only to the last leader that is promising. That one gets the order's batch before
  // its cutoff even through a queue, so it carries no order past an earlier one of the same trader.
  void set_hedging(bool is_hedging) { is_hedging_ = is_hedging; }
  void set_open_slot(const promises::Slot& slot) { open_slot_ = slot; }
  // From now on, connections to upcoming leaders are opened ahead of the orders.
  void activate();
  // `token` is that of a batch that would end with this bundle.
  void add_bundle(const crypto::PlainBundlePtr& plain, SessionId session, BatchToken token);
  // Stops asking for the orders up to `token`.
  void forget_orders(BatchToken token);
  void on_preconfirmation(protocol::ValidatorIndex leader, const protocol::Preconfirmation& preconfirmation);
  // Sends the requests that are due. Returns when to call it again.
  std::optional<Instant> send_requests();

 private:
  struct PendingBundle {
    crypto::PlainBundlePtr plain;
    SessionId session = 0;
    BatchToken token;
    Instant arrival_time;
    std::optional<uint64_t> previous_copy_number;  // of an earlier pending order with the same commitment
    std::optional<promises::Slot> promised_slot;   // the earliest
  };

  uint64_t get_end() const { return begin_ + orders_.size(); }
  // Whether it has a promise that its client can report.
  bool is_preconfirmed(const PendingBundle& order) const;
  bool awaits_promise(const PendingBundle* order, const promises::Slot& slot) const;
  bool is_reachable(protocol::ValidatorIndex leader) const;
  std::optional<protocol::ValidatorIndex> find_unhedged_leader() const;
  PendingBundle* find_order(std::optional<uint64_t> number);
  PendingBundle* find_newest_copy(const protocol::OrderId& id);
  void send_request(const protocol::PromiseRouter::Request& request);
  void on_message(protocol::ValidatorIndex leader, const protocol::ValidatorMessage& message);

  const Clock& clock_;
  Handlers handlers_;
  std::optional<LeaderView> view_;
  std::optional<promises::Slot> open_slot_;
  bool is_active_ = false;
  bool is_hedging_ = true;
  bool has_decline_ = false;                       // since the last request
  std::vector<protocol::ValidatorIndex> leaders_;  // in the order to ask without hedging
  LeaderConnections connections_;
  protocol::PromiseRouter router_;
  std::deque<PendingBundle> orders_;
  uint64_t begin_ = 0;         // the number of orders_.front()
  uint64_t answered_end_ = 0;  // every order below it has a promise
  size_t unsent_slot_count_ = 0;
  boost::unordered_flat_map<protocol::OrderId, uint64_t, FixedBytesHash> newest_numbers_;
};

}  // namespace tuvalo::ingress
