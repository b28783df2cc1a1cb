// Finds the accounts at risk without scanning the others.
//
// A group's slack is its equity above maintenance margin, or all of its equity if it is under water, and never
// includes its floor. That slack is divided among its positions in proportion to notional, which gives each position
// a review level in its market's index. While no market has fallen to such a level, a healthy group stays healthy and
// no equity is negative. So a new mark costs only the accounts whose level it crosses. Every account has safe levels or
// is in the review queue.
#pragma once

#include <absl/functional/function_ref.h>

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// In each fresh market, removes the levels above `get_level(market, side)` and adds their accounts to the review queue.
// Returns false if the block's budget ran out first.
bool discover_accounts(State& state, absl::FunctionRef<int64_t(const Market&, Side)> get_level);

// Raises each holder's floor by its kept profit in `market`, whose mark has just frozen, as far as its equity covers
// that and its other positions have not lost it. Adds the holders that have another position to the review queue.
void raise_equity_floors(State& state, const Market& market);

// Gives the accounts of the review queue new levels, and adds those under water to the liquidation queue. Returns false
// if the block's budget ran out first.
bool review_accounts(State& state);

}  // namespace tuvalo::exchange
