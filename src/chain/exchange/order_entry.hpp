// Placing, modifying, cancelling and triggering orders. Every check precedes the first change, so a refusal changes
// nothing, with one exception: a cancel of an id that was never used blocks that id.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// The checks that need no account and no mark. Requires an existing market.
[[nodiscard]] TradingResult check_order_fields(const State& state, const protocol::PlaceOrder& order);

// These require an existing account and market.
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account, const protocol::PlaceOrder& action,
                                         bool keeps_hashed_ids = false);
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account, const protocol::ModifyOrder& action);
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account, const protocol::AmendOrder& action);
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account, const protocol::CancelOrder& action);
[[nodiscard]] TradingResult apply_action(State& state, AccountIndex account, const protocol::CancelAll& action);

// See Exchange::place_all_or_none(). It removes the orders before a refused one again.
[[nodiscard]] Result<void, PlacementFailure> place_all_or_none(State& state, AccountIndex account,
                                                               std::span<const protocol::PlaceOrder> orders,
                                                               bool keeps_hashed_ids);
// Returns `no_index` unless the order rests in `market`.
OrderIndex find_open_order(const State& state, const OrderKey& key, MarketId market);

// Whether the order has a condition under which it would not trade although the book has a match.
inline bool may_decline_match(const protocol::PlaceOrder& order) {
  return order.time_in_force == protocol::TimeInForce::fok || order.time_in_force == protocol::TimeInForce::post_only;
}

// Cancels the orders of `State::unfillable_orders`. A check only lists them, so that a refusal changes nothing and an
// accepted post-only order has one event. Until then a post-only order may cross them.
void cancel_unfillable_orders(State& state);

void expire_blocked_ids(State& state);
// Enters a trigger order that is armed or has fired. One that was cancelled only gets its event. An order that closes a
// position is never refused: what it can neither trade nor rest waits in `State::fired_triggers`.
void fire_trigger(State& state, OrderKey key);

// Cancels an order that crosses the book if it cannot fill. Otherwise the order is pegged, and enters like a changed
// one, and a refusal cancels it.
void resolve_crossed_order(State& state, OrderIndex index);

// The order as its owner would place it now.
protocol::PlaceOrder describe_order(const State& state, const Order& order);

}  // namespace tuvalo::exchange
