// Adds and removes resting and trigger orders, keeping the books, the indexes and the reserved margin in step.
#pragma once

#include "exchange/attached_orders.hpp"
#include "exchange/margin.hpp"

namespace tuvalo::exchange {

inline void add_resting_order(State& state, Account& account, Position& position, const Order& order) {
  state.books.insert(order, position.get_order_list(order.reduce_only));
  ++account.resting_order_count;
  if (!order.reduce_only) add_open_size(state.markets[order.market], position, order.side, order.size, account.cross);
}

// Call these when an order with `has_terms` enters and leaves the books.
void add_order_terms(State& state, const OrderKey& key, const OrderTerms& terms);
void erase_order_terms(State& state, const OrderKey& key);

inline bool has_expired(const State& state, uint64_t expiry_time_ms) {
  return expiry_time_ms != 0 && expiry_time_ms <= state.time_ms;
}

// Why the terms of `order` forbid a fill now, if they do. Such an order is cancelled when a taker meets it.
std::optional<CancelReason> find_violated_term(const State& state, const Order& order);

// See cancel_unfillable_orders().
inline void mark_unfillable(State& state, const Order& order, CancelReason reason) {
  state.unfillable_orders.push_back({{order.account, order.client_order_id}, order.market, order.price, reason});
}

// Emits `event`, and queues the cancel of the orders that wait for the order's first fill.
inline void report_cancel(State& state, AccountIndex account, const protocol::OrderCancelledEvent& event) {
  state.emit(account, event);
  if (state.accounts[account].trigger_count > 0)
    record_ended_entry(state, {account, event.client_order_id}, event.reason);
}

inline void mark_new_order(State& state, OrderIndex index) {
  if (index >= state.new_orders.size()) state.new_orders.resize(size_t{2} * index + 1);
  state.new_orders[index] = true;
}

inline bool is_new_order(const State& state, OrderIndex index) {
  return index < state.new_orders.size() && state.new_orders[index];
}

// Removes the order without an event and releases its margin.
inline void remove_resting_order(State& state, OrderIndex index) {
  const Order& order = state.books[index];
  Account& account = state.accounts[order.account];
  Position& position = *account.positions.find(order.market);
  if (!order.reduce_only) add_open_size(state.markets[order.market], position, order.side, -order.size, account.cross);
  --account.resting_order_count;
  if (order.has_terms) [[unlikely]]
    erase_order_terms(state, {order.account, order.client_order_id});
  state.books.remove(index, position.get_order_list(order.reduce_only));
}

inline void cancel_resting_order(State& state, OrderIndex index, CancelReason reason) {
  const Order& order = state.books[index];
  report_cancel(state, order.account, {order.client_order_id, order.market, reason, Size(order.size)});
  remove_resting_order(state, index);
}

// Lowers the remaining size by `lots`, less than all of it, and releases their margin.
void shrink_resting_order(State& state, OrderIndex index, int64_t lots);

// The direction of the mark that fires `order`, or that starts a trailing stop: `Side::buy` for upward.
Side get_trigger_direction(const protocol::PlaceOrder& order);
inline bool is_trigger_due(const protocol::PlaceOrder& order, int64_t mark) {
  return get_sign(get_trigger_direction(order)) * (mark - order.trigger_price.value) >= 0;
}
// The same for a stored order, which may be a trailing stop.
bool is_trigger_due(const State& state, const TriggerOrder& trigger, int64_t mark);
// The phase of `order` before it fires.
TriggerPhase get_waiting_phase(const Account& account, const protocol::PlaceOrder& order);
// Requires that the order exists and is not cancelled.
void set_trigger_phase(State& state, OrderKey key, TriggerPhase phase);
// Arms the dormant orders of `account` that can close a position now.
void arm_trigger_orders(State& state, AccountIndex account);
void add_trigger_order(State& state, AccountIndex account, const TriggerOrder& trigger);
// Adds a trailing stop that has started. See TrailingStops::add().
void add_trailing_stop(State& state, AccountIndex account, TriggerOrder trigger, int64_t peak);
// Adds `trigger` behind the other fired orders.
void queue_fired_trigger(State& state, AccountIndex account, TriggerOrder trigger);
// Requires that the order exists.
TriggerOrder remove_trigger_order(State& state, OrderKey key);
// An order that was cancelled earlier keeps its reason.
void cancel_trigger_order(State& state, OrderKey key, CancelReason reason);

// Calls `visit(trigger)` for the account's trigger orders by client order id, cancelled ones included.
void visit_trigger_orders(auto& state, AccountIndex account, auto&& visit) {
  if (state.accounts[account].trigger_count + state.accounts[account].cancelled_trigger_count == 0) return;
  for (auto entry = state.triggers.lower_bound({account, 0});
       entry != state.triggers.end() && entry->first.account == account; ++entry) {
    visit(entry->second);
  }
}

}  // namespace tuvalo::exchange
