// Auto-deleveraging: closes a position that the book could not absorb against the other side's accounts.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// Closes `position`, or as much of it as the block's match steps allow. Returns the number of positions valued.
int64_t deleverage_position(State& state, AccountIndex account, Position& position, int64_t bankruptcy_price);

}  // namespace tuvalo::exchange
