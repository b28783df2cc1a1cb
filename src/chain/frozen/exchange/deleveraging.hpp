// Auto-deleveraging: closes a position that the book could not absorb against the other side's accounts.
#pragma once

#include "frozen/exchange/state.hpp"

namespace tuvalo::frozen::exchange {

// Closes `position`, or as much of it as the block's budget allows.
// Returns false if a part closed at the mark, because the other side could not pay more.
bool deleverage_position(State& state, AccountIndex account, Position& position, int64_t bankruptcy_price);

// Discards old and unfinished rankings. Call it only while no account waits for deleveraging, so that a cascade ranks
// each side of a market once however long it lasts.
void expire_rankings(State& state);

}  // namespace tuvalo::frozen::exchange
