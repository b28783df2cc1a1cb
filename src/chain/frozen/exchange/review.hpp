// Finds the accounts under water without scanning the others.
//
// An account's slack (equity minus maintenance margin) is divided among its positions in proportion to notional, which
// gives each position a review level in its market's index. While no market has fallen to such a level the account
// cannot be under water. So a new mark costs only the accounts whose level it crossed, and an order costs nothing.
// Every account with a position has safe levels, or is in the review queue, or is in the liquidation queue.
#pragma once

#include "frozen/exchange/state.hpp"

namespace tuvalo::frozen::exchange {

// Every account that may be under water, ascending.
std::vector<AccountIndex> list_accounts_at_risk(const State& state);

// Puts the account in the liquidation queue at its current priority, if it can be liquidated.
void queue_if_under_water(State& state, AccountIndex index);

// Moves accounts under water to the liquidation queue, within the block's work. Returns false if crossed levels remain.
bool review_accounts(State& state);

}  // namespace tuvalo::frozen::exchange
