// Decides which orders the marks send to the book at the end of a block, and in which order.
#pragma once

#include "exchange/liquidation.hpp"
#include "exchange/state.hpp"

namespace tuvalo::exchange {

// Enters again, within the block's work, the pegged orders that a report has moved across a fixed order, and
// cancels the crossed orders that cannot fill.
void match_crossed_pegs(State& state);

// Fires due orders within the block's work. The markets take turns.
void fire_triggers(State& state);

// Fires the due orders of an account that is about to be liquidated, which a backlog may have delayed. Returns
// the match steps that they took. `closing_groups` are those that the current move is about to close.
[[nodiscard]] int64_t fire_account_triggers(State& state, AccountIndex account, const GroupList& closing_groups);

}  // namespace tuvalo::exchange
