// Auto-deleveraging: closes a position that the book could not absorb against the other side's accounts.
#pragma once

#include <absl/functional/function_ref.h>

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// Closes `position` at `price` in fills of up to `max_lots`, until `is_done` or the end of the block's budget.
void deleverage_position(State& state, AccountIndex account, Position& position, int64_t price, int64_t max_lots,
                         absl::FunctionRef<bool()> is_done);

// Discards old and unfinished rankings unless an account may wait for deleveraging, so that a cascade ranks each side
// of a market once however long it lasts.
void expire_rankings(State& state);

}  // namespace tuvalo::exchange
