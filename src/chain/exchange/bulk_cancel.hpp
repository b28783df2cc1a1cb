// Cancels many orders of one account at once, with bounded work per block.
//
// What exceeds the block's budget is only marked as cancelled: it releases its margin and can no longer fill, fire or
// be read. Its removal and its event follow at the end of this or a later block. A marked order stays in its price
// level until then, or until a reader of the book meets and detaches it. Detaching changes nothing observable.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

static_assert(2 * shared_resting_orders < 1 << generation_bits, "a generation must outlast every cancelled list");

struct CancelFilter {
  std::optional<MarketId> market;
  protocol::CancelScope scope = protocol::CancelScope::all;
  std::optional<Side> reduce_only_side{};  // Selects only the reduce-only orders on this side.
  bool spares_protective = false;
  bool spares_due_isolated_triggers = false;  // They only wait for their market to resume matching.
  bool is_quotes_only = false;                // Selects only the resting orders that are not reduce-only.
};

// Within the budget it cancels resting orders, then trigger orders, each by client order id. Returns the work done.
int64_t cancel_orders(State& state, AccountIndex account, const CancelFilter& filter, CancelReason reason);

// These mark orders as cancelled. `list` must not be empty, and its margin must already be released.
void queue_cancelled_list(State& state, AccountIndex account, Position& position, const CancelledList& list);
void mark_trigger_cancelled(State& state, AccountIndex account, TriggerOrder& trigger, CancelReason reason);

// Cancels the orders whose `expiry_time_ms` has come, within the block's budget.
void cancel_expired_orders(State& state);

// Removes marked orders and emits their events, the accounts taking turns.
void remove_cancelled_orders(State& state);

inline bool is_of_old_generation(const State& state, const Order& order) {
  const Position& position = *state.accounts[order.account].positions.find(order.market);
  return order.generation != position.get_order_list(order.reduce_only).generation;
}

inline bool is_cancelled(const State& state, const Order& order) {
  return !state.cancelled_orders.empty() && (order.page == no_index || is_of_old_generation(state, order));
}

// Detaches the cancelled orders that precede the first open one within `limit_price`.
void detach_cancelled_prefix(State& state, MarketId market, Side side, int64_t limit_price);

// OrderBooks::find_match() without cancelled orders.
inline OrderIndex find_open_match(State& state, MarketId market, Side side, int64_t limit_price) {
  if (!state.cancelled_orders.empty()) detach_cancelled_prefix(state, market, side, limit_price);
  return state.books.find_match(market, side, limit_price);
}

// Calls `visit(index)` for the open orders up to `limit_price` in their order of priority, until it returns false.
void visit_open_orders(State& state, MarketId market, Side side, int64_t limit_price, auto&& visit) {
  std::vector<OrderIndex> cancelled;
  state.books.visit_levels(market, side, [&](int64_t price, const OrderBooks::Level& level) {
    if (get_sign(side) * (price - limit_price) < 0) return false;
    for (OrderIndex index = level.first; index != no_index; index = state.books[index].next_in_level) {
      if (is_cancelled(state, state.books[index])) {
        cancelled.push_back(index);
      } else if (!visit(index)) {
        return false;
      }
    }
    return true;
  });
  for (const OrderIndex index : cancelled) state.books.detach(index);
}

}  // namespace tuvalo::exchange
