// Closes the positions of margin groups, on the book and then by deleveraging, with bounded work per block. No trade is
// worse for a group than its bankruptcy price.
#pragma once

#include <absl/functional/function_ref.h>

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// Groups of one account: the market of each isolated position in ascending order, then nothing for the cross positions.
using GroupList = boost::container::small_vector<std::optional<MarketId>, 4>;

// Fires the account's due trigger orders, and then closes every position with a fresh mark of the groups that
// `list_groups` returns, or as much as the block's budget allows.
void close_groups(State& state, AccountIndex index, absl::FunctionRef<GroupList()> list_groups);

// Closes the groups of `State::inherited_bankruptcies` that have a fresh mark, whatever work that takes.
void close_inherited_bankruptcies(State& state);

// Liquidates the accounts under water, worst first.
void run_liquidations(State& state);

}  // namespace tuvalo::exchange
