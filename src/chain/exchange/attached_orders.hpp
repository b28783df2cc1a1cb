// The take-profit and stop-loss orders that an entry order brings with it. They are reduce-only market trigger orders
// whose size follows the lots that the entry has opened. The first to fire cancels the other and the entry's remainder.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// Checks the attachments of `entry`, whose own fields are valid and whose current limit is `limit_price`.
[[nodiscard]] TradingResult check_attachments(State& state, AccountIndex account, const protocol::PlaceOrder& entry,
                                              int64_t limit_price);
void add_attachments(State& state, AccountIndex account, const protocol::PlaceOrder& entry);
bool has_unfilled_attachments(const State& state, AccountIndex account);

// These accept the key of any order. The first two concern a change of the entry, and only its unfilled attachments.
[[nodiscard]] TradingResult check_entry_price(const State& state, OrderKey entry, int64_t limit_price);
void resize_unfilled_attachments(State& state, OrderKey entry, int64_t size);
void cover_entry_fill(State& state, OrderKey entry, int64_t opened_size, int64_t remaining_size);
void record_ended_entry(State& state, OrderKey entry, CancelReason reason);

// Cancels the attachments of the entries that ended in this block without having opened the position. Doing that at the
// block's end leaves a cancel of a resting order with exactly one event, which execution relies on to move it.
void cancel_unfilled_attachments(State& state);

// Call it when a fill on `closing_side` has ended a position. The attachments of an entry that still rests wait for its
// next fill, so that it never opens a position without them.
void disarm_attachments(State& state, AccountIndex account, MarketId market, Side closing_side);
// Call it when an attached order has fired and left the state.
void cancel_linked_orders(State& state, OrderKey entry, MarketId market);

}  // namespace tuvalo::exchange
