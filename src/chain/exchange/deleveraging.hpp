// Auto-deleveraging: closes a position that the book could not absorb against the other side's accounts.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// Closes `position` at `bankruptcy_price`, or as much of it as the block's budget allows.
void deleverage_position(State& state, AccountIndex account, Position& position, int64_t bankruptcy_price);

// Discards old and unfinished rankings unless an account may wait for deleveraging, so that a cascade ranks each side
// of a market once however long it lasts.
void expire_rankings(State& state);

}  // namespace tuvalo::exchange
